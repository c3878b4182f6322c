keel_library(keel_control
  SOURCES addresses.cc commands.cc control.cc controller.cc copy_marks.cc drain.cc election.cc fleet.cc fleet_reader.cc goals.cc
          host_record.cc import_review.cc level.cc lift.cc lost_hosts.cc original.cc placement_desk.cc placer.cc planner.cc
          odd_outlets.cc own_work.cc room.cc
          rebalance.cc rebuild.cc rebuild_plan.cc site_risks.cc sites.cc sweeper.cc unexplained.cc
  DEPS keel_protocol)

keel_test(control_test
  SOURCES election_test.cc goals_test.cc host_record_test.cc level_test.cc
          lost_hosts_test.cc own_work_test.cc placer_test.cc planner_test.cc rebuild_plan_test.cc room_test.cc sites_test.cc unexplained_test.cc
  DEPS keel_control)
