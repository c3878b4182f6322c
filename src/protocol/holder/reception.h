// The inbox as a primary's device: it takes clients' requests and questions, has them wait for the pages that
// they need, and answers once the answer is committed.
#pragma once

#include "protocol/devices/inbox.h"
#include "protocol/holder/lobby.h"
#include "protocol/holder/output_commit.h"

namespace keel {

class PageCache;
struct KeyTrace;
struct TracedCall;
struct TracedRequest;

class Reception final : public Device {
 public:
  struct Hooks {
    std::function<std::string()> why_closed;  // Empty if the VM takes new requests.
    std::function<void()> on_waiting;         // The inbox has another request for the guest.
  };

  Reception(Tenure& tenure, OutputCommit& output, Hooks hooks);

  Inbox& inbox() { return inbox_; }
  const Inbox& inbox() const { return inbox_; }
  PageCache& pages() const;  // Other devices keep their tables there too.

  void submit(Submission submission, Callback<std::string> done, std::function<bool()> caller_has_left);

  // reception_operators.cc
  void trace(const Submission& submission, Callback<Fate> done);
  void tell_of_call(const Submission& question, const Callback<std::string>& done);  // See vm_calls.h.
  // `find_calls` may miss the same pages as the inbox.
  void trace_key(const std::string& key, const std::vector<std::string>& hostnames,
                 const std::function<std::vector<TracedCall>()>& find_calls, Callback<KeyTrace> done);
  void list_clients(const std::string& after, Callback<ClientPage> done);
  void assign_client(const std::string& client, const std::string& owner, Callback<> done);
  void forget_client(const std::string& client, Callback<> done);
  void settle_old_names(Callback<> done);
  void list_requests(Callback<std::vector<OpenRequest>> done);
  void abandon_requests(const RequestFilter& filter, Callback<size_t> done);  // Gives how many there were.
  bool needs_guest_at_rest() const { return !abandonments_.empty(); }
  void settle_abandonments();  // While it is.

  // Goes on with all that waits for pages. `read_others` does so for the other devices.
  void read_pages(const std::function<void()>& read_others);
  bool reading_hangs() const;
  void imported();  // An import has given the journal its whole state.

  void taken(const GuestInput& input) override;
  bool take(Epoch& epoch, Secrets& secrets) override;
  std::string record(CheckpointNumber number) override;
  void tick(bool guest_runs) override;
  void program_ended() override;
  void describe(VmStatus& status) const override;
  void check() const override { inbox_.check(); }

 private:
  // Waits for the guest's last epoch, which shows what it has taken.
  struct Abandonment {
    std::vector<uint64_t> tickets;
    Callback<size_t> done;
  };

  void recall_open_requests();
  void learn_terms(Submission question, Callback<std::string> done);
  Inbox::Wait try_submit(Submission& submission,
                         Callback<std::string>& done);  // Takes both, unless it waits.
  void close_number(Submission submission, Callback<std::string> done);
  void admit(Submission submission, Callback<std::string> done);
  void ask_for_pages();
  void move_clients_to_pages();
  void ask_calling_vm(const Awaited::Session& session, const std::vector<uint64_t>& numbers);

  // reception_operators.cc
  // Runs `action` once the inbox has the pages for `reads`.
  template <class T>
  void after_reading(std::function<void()> reads, Callback<T> done,
                     std::type_identity_t<std::function<void(Callback<T>)>> action);
  // Requests whose keys find no room to open. They are in the lobby, but to an operator they are queued.
  std::vector<OpenRequest> unadmitted_requests() const;
  std::vector<OpenRequest> open_requests() const;  // With those.
  std::vector<TracedRequest> requests_with(const std::string& key, const std::vector<std::string>& hostnames);

  Tenure& tenure_;
  Context& context_;
  Journal& journal_;
  OutputCommit& output_;
  const Hooks hooks_;
  Inbox inbox_;
  Lobby lobby_;
  std::vector<Abandonment> abandonments_;
  CheckpointNumber pages_from_ = 0;  // The images have the tables' pages once they hold this.
  std::optional<Lifetime> reading_;
  Duration read_since_{};  // By the leased clock.
  Lifetime life_;
};

}  // namespace keel
