// Runs the guest, and passes each of its epochs through the devices into a checkpoint. It holds the parts
// that do the rest, each of which knows only those before it.
#pragma once

#include "protocol/calls/call_list.h"
#include "protocol/devices/streams.h"
#include "protocol/holder/file_copies.h"
#include "protocol/holder/guest_network.h"
#include "protocol/holder/lifecycle.h"
#include "protocol/holder/reception.h"

namespace keel {

struct ConsoleCursor;
struct ConsoleEnd;
struct ConsoleQuery;
struct ConsoleText;
class UsedNumbers;

class Primary {
 public:
  // `wake` must lead to `advance`, and may destroy this.
  //
  // Any call may throw if the VM's state is bad, so it belongs in `bulkhead`. `submit`, `on` and the
  // questions about health and outlets enter that themselves.
  Primary(Context& context, Replica& local, Group& group, Journal journal, Bulkhead bulkhead,
          std::function<void()> wake);
  ~Primary();

  void tick();
  // Releases what is committed, and starts, paces or stops the guest.
  void advance(bool handing_over);
  // Enough of that for a guest with nothing to answer, between its holder's ticks. False if it is no such
  // guest.
  bool only_extend_lease();
  // No guest is running, and the log holds all that it did.
  bool at_rest() const;
  bool restarting() const { return lifecycle_.is_restarting(); }
  bool holds_requests() const { return lifecycle_.holds_requests(); }
  // The guest should run, and this host's runner keeps failing or does not start.
  bool cannot_run() const;
  bool leased() const { return tenure_.leased(); }
  Generation generation() const { return tenure_.generation(); }

  const Bulkhead& bulkhead() const { return tenure_.bulkhead; }
  const DeviceState& state() const { return tenure_.state(); }
  ImageSizes guest_sizes() const { return tenure_.guest_sizes(); }
  Lifecycle& lifecycle() { return lifecycle_; }
  Reception& reception() { return reception_; }
  network::Device& network() { return network_.device(); }
  const Calls& calls() const { return *calls_; }

  // primary_requests.cc
  void submit(Submission submission, Callback<std::string> done, std::function<bool()> caller_has_left);
  void read_console(const ConsoleQuery& query, Callback<ConsoleText> done);
  void note_console_filed(const ConsoleCursor& cursor);
  void set_concurrency(uint32_t concurrency, Callback<> done);
  // Gives what is still owed once `seen` is acknowledged.
  void owed_swaps(Acknowledgement seen, Callback<DebtReport> done);
  void list_calls(Callback<CallList> done);
  void trace_key(const std::string& key, const std::vector<std::string>& hostnames, Callback<KeyTrace> done);
  void resolve_call(CallId id, Resolution resolution, Callback<> done);
  void give_up_call(CallId id, Callback<GivenUp> done);
  void on(const HostId& from, const CallReport& report);
  // Gives the pieces of a copy of files to the guest's kernel, and gets its verdict once that is committed.
  void copy_in(uint64_t attempt, const std::vector<Bytes>& pieces, Callback<CopyVerdict> done);
  // Commits the sizes that the guest has now, so that the VM's may grow.
  void pin_sizes(Callback<> done);
  // It has all that the log has now.
  void snapshot_disk(Callback<std::shared_ptr<const DiskSnapshot>> done);

  // primary_import.cc
  void import_part(uint64_t number, Bytes changes, Callback<> done);
  void end_import(uint64_t parts, std::vector<DeviceEvent> events, Callback<> done);
  void amend_import(const Amendment& amendment, Callback<> done);

  // primary_status.cc
  // These two are of streams and calls.
  OutletNames outlets_in_use() const;
  OutletNames held_up_outlets() const;
  OutletNames fenced_outlets() const;
  OutletNames call_outlets() const;
  ConsoleEnd console_end() const;
  void describe(VmStatus& status) const;
  VmMeasures measure();

 private:
  void open_devices();
  void resume_after_recovery(bool in_doubt);
  void send_outputs();
  bool has_started();  // False for a copy until its first start, which it records.
  void read_pages();
  void check() const;
  void halt(std::string reason);

  // primary_epochs.cc
  void drive_guest();
  void start_guest();
  void pace_guest(Run& run);
  void on_epoch(Epoch epoch);
  void take_epoch(Epoch epoch);
  bool is_plausible(const Epoch& epoch);
  void note_activity(const Epoch& epoch, const Secrets& secrets);
  void record_epoch(Epoch& epoch, Secrets& secrets);
  void record_exit(GuestExit exit);

  // primary_requests.cc
  void route(Submission submission, Callback<std::string> done, std::function<bool()> caller_has_left);
  void answer_callee(const Submission& question, Callback<std::string> done);
  Result<> check_imported() const;
  Result<> may_copy_in() const;

  // primary_status.cc
  void describe_program(VmStatus& status) const;
  std::string trouble(size_t stuck_requests) const;

  Tenure tenure_;
  Devices devices_;
  OutputCommit output_{tenure_, devices_};
  Guest guest_{tenure_, devices_};
  FileCopies copies_{tenure_.journal, output_};

  const std::unique_ptr<Console> console_;
  GuestNetwork network_{tenure_, output_, guest_};
  Reception reception_;
  Streams streams_;
  const std::unique_ptr<Calls> calls_;
  std::unique_ptr<UsedNumbers> used_numbers_;

  const std::unique_ptr<Admission> admission_;
  Accounts accounts_;
  Installer installer_;
  Lifecycle lifecycle_;
  Lifetime life_;
};

}  // namespace keel
