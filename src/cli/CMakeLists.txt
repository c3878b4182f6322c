find_package(CLI11 REQUIRED)

# What keel-lab is built on too.
keel_library(keel_cli
  SOURCES cli.cc each_vm.cc program.cc selector.cc terminal.cc text.cc
  DEPS keel_client CLI11::CLI11)
target_compile_definitions(keel_cli PUBLIC KEEL_VERSION="${PROJECT_VERSION}")

keel_program(keel
  SOURCES
    apply/abort.cc
    apply/apply.cc
    apply/crew.cc
    apply/declaration.cc
    apply/going_back.cc
    apply/hostnames.cc
    apply/idle.cc
    apply/jobs.cc
    apply/mark.cc
    apply/plan.cc
    apply/prune.cc
    apply/room.cc
    apply/record.cc
    apply/rollout.cc
    apply/errors.cc
    apply/serving.cc
    apply/tightening.cc
    apply/vm_json.cc
    audit.cc
    audit_lines.cc
    backup/archive.cc
    backup/bulk.cc
    backup/commands.cc
    backup/list.cc
    backup/restore.cc
    backup/times.cc
    backup/upkeep.cc
    beyond_cut.cc
    connect.cc
    core_file.cc
    deleting.cc
    doctor.cc
    doctor_network.cc
    events.cc
    every_host.cc
    export_folder.cc
    health.cc
    host.cc
    image/catalog.cc
    image/command.cc
    image/defaults.cc
    image/image.cc
    image/package.cc
    image/user.cc
    init.cc
    local_http.cc
    local_vm.cc
    loss.cc
    main.cc
    network.cc
    recover.cc
    replica.cc
    revoke.cc
    root_sender.cc
    run.cc
    site.cc
    status.cc
    top.cc
    trace.cc
    trace_key.cc
    vm_accept.cc
    vm_cp.cc
    vm_export.cc
    vm_expose.cc
    vm_import.cc
    vm_inbox.cc
    vm_inputs.cc
    vm_label.cc
    vm_lifecycle.cc
    vm_logs.cc
    vm_move.cc
    vm_set.cc
    vm_show.cc
    vm_calls.cc
    vm_swaps.cc
    wait.cc
  DEPS
    keel_backup
    keel_cli
    keel_control
    keel_revocation_file
    keel_cpu_check
    keel_exposure
    keel_host_common
    keel_setup
    keel_storage
    keel_tunnel)

keel_test(cli_test SOURCES apply/errors.cc apply/errors_test.cc backup/times.cc backup/times_test.cc
  audit_lines.cc audit_lines_test.cc terminal.cc text.cc text_test.cc DEPS keel_protocol)
