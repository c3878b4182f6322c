keel_program(keel-lab SOURCES bench.cc dev.cc main.cc DEPS keel_bench keel_cli keel_cluster keel_cpu_check keel_tunnel)
keel_use_jemalloc(keel-lab)
