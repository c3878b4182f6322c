keel_library(keel_ledger SOURCES ledger.cc DEPS keel_base)
