find_package(CLI11 REQUIRED)

keel_program(keel
  SOURCES
    cli.cc
    main.cc
    status.cc
  DEPS
    keel_api
    CLI11::CLI11)
target_compile_definitions(keel PRIVATE KEEL_VERSION="${PROJECT_VERSION}")
