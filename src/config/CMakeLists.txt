find_package(tomlplusplus REQUIRED)

keel_library(keel_config
  SOURCES files.cc host_config.cc profile.cc toml_reader.cc
  DEPS keel_net tomlplusplus::tomlplusplus)
