keel_library(keel_setup SOURCES init.cc run_scripts.cc spec.cc DEPS keel_config)
