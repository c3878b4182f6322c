find_package(tomlplusplus REQUIRED)

keel_library(keel_config
  SOURCES backup_config.cc files.cc host_config.cc outlet_digest.cc http_outlet_config.cc profile.cc selector.cc toml_depth.cc toml_reader.cc
  DEPS keel_backup_terms keel_net tomlplusplus::tomlplusplus)

add_library(keel_cpu_check OBJECT cpu_check.cc)
target_compile_options(keel_cpu_check PRIVATE -march=x86-64)
keel_test(config_test SOURCES config_test.cc DEPS keel_config keel_net_testing)
