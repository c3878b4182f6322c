find_package(CLI11 REQUIRED)

keel_program(keel
  SOURCES
    apply/apply.cc
    apply/crew.cc
    apply/declaration.cc
    apply/plan.cc
    apply/rollout.cc
    apply/way_back.cc
    audit.cc
    bench.cc
    cli.cc
    core_file.cc
    dev.cc
    doctor.cc
    each_vm.cc
    encryption.cc
    events.cc
    every_host.cc
    export_folder.cc
    host.cc
    init.cc
    local_http.cc
    local_vm.cc
    main.cc
    recover.cc
    replica.cc
    revoke.cc
    root_sender.cc
    run.cc
    selector.cc
    status.cc
    terminal.cc
    text.cc
    top.cc
    trace.cc
    vm_accept.cc
    vm_export.cc
    vm_import.cc
    vm_inbox.cc
    vm_inputs.cc
    vm_label.cc
    vm_lifecycle.cc
    vm_move.cc
    vm_show.cc
    wait.cc
  DEPS
    keel_api
    keel_bench
    keel_cluster
    keel_cpu_check
    keel_host
    CLI11::CLI11)
target_compile_definitions(keel PRIVATE KEEL_VERSION="${PROJECT_VERSION}")

keel_test(cli_test SOURCES encryption.cc encryption_test.cc DEPS keel_base)
