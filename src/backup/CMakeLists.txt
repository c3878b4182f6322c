find_package(Boost 1.81 REQUIRED COMPONENTS url)

# What reading a configuration file needs.
keel_library(keel_backup_terms SOURCES keys.cc location.cc DEPS keel_base Boost::url sodium)
