keel_library(keel_ledger SOURCES ledger.cc DEPS keel_base)
keel_library(keel_bank_client SOURCES client.cc operator_json.cc DEPS keel_outlet)
keel_library(keel_bank_log
  SOURCES log_format.cc log_reader.cc log_writer.cc segment_file.cc
  DEPS keel_net)
keel_library(keel_bank_service
  SOURCES imitation.cc service.cc
  DEPS keel_bank_client keel_bank_log keel_ledger keel_revocation_file)
keel_program(keel-bank SOURCES load.cc main.cc DEPS keel_bank_service keel_conformance)
keel_use_jemalloc(keel-bank)

keel_test(bank_test
  SOURCES conformance_test.cc ledger_test.cc log_test.cc service_test.cc
  DEPS keel_bank_service keel_conformance keel_net_testing)
keel_test(bank_sync_test SOURCES failed_sync_test.cc DEPS keel_bank_log)
target_link_options(bank_sync_test PRIVATE LINKER:--wrap=pwrite,--wrap=fdatasync)
keel_fuzzer(bank_log_fuzz SOURCES log_fuzz.cc DEPS keel_bank_log keel_ledger)
