// An inbox with what a primary and a guest do for it, for tests.
#pragma once

#include "protocol/devices/inbox.h"
#include "protocol/devices/inbox_tables.h"
#include "protocol/state/test_image.h"

namespace keel {

inline constexpr const char* kEast = "client:east";
inline constexpr const char* kWest = "client:west";

class TestInbox {
 public:
  using Slot = std::shared_ptr<std::optional<Result<std::string>>>;

  explicit TestInbox(bool paged = true) : moves_to_pages(paged) { start(); }

  Slot send(uint64_t number, std::string body = "pay") {
    return send_as(kEast, "client", number, std::move(body));
  }

  Slot send_as(const std::string& owner, const std::string& client, uint64_t number,
               std::string body = "pay") {
    return submit({"vm", client, number, std::move(body), owner});
  }

  // Null if it must wait for a key.
  Slot submit(Submission submission, const std::string& closed = "") {
    hear(submission);
    if (wait_of(submission) == Inbox::Wait::keys) return nullptr;
    auto slot = std::make_shared<Slot::element_type>();
    const auto done = [slot](Result<std::string> answer) { *slot = std::move(answer); };
    if (auto request = inbox->submit(std::move(submission), done, closed)) queue.push_back(*request);
    return slot;
  }

  void hear(const Submission& submission) {
    if (!submission.awaits) return;
    while (!inbox->can_hear(submission)) supply();
    inbox->hear(submission);
  }

  Result<> assign(const std::string& client, const std::string& owner) {
    read([&] { inbox->prepare_change(client); });
    return inbox->assign_client(client, owner);
  }

  Result<> remove(const std::string& client) {
    read([&] { inbox->prepare_change(client); });
    return inbox->remove_client(client);
  }

  std::vector<ClientStatus> list_clients() {
    std::vector<ClientStatus> all;
    for (ClientPage page{.next = ""}; page.next;
         all.insert(all.end(), page.clients.begin(), page.clients.end()))
      read([&, after = *page.next] { page = inbox->list_clients(after).value(); });
    return all;
  }

  // The guest takes and answers everything.
  void run() {
    for (const GuestRequest& request : std::exchange(queue, {})) {
      inbox->taken(request);
      inbox->replied(request.ticket, fmt::format("{}run {}{}", before_reply, ++runs, after_reply));
    }
  }

  void commit() {
    InboxTables& tables = inbox->tables();
    if (moves_to_pages && tables.paged_clients() == nullptr && journal.state().replies.clients().size() > 0) {
      EXPECT_TRUE(tables.move_clients_to_pages());
    }
    cut();
    for (const auto& action : std::exchange(held, {})) action();
    // One step, so that tests meet upkeep that is half done.
    tables.pages().begin_round();
    if (tables.pages().wants_supply() && disk_reads) image.supply(tables.pages());
    tables.keep_up();
    tables.pages().trim(checkpoints);
  }

  void finish_upkeep() {
    commit();
    while (inbox->tables().pages().wants_supply()) commit();
    cut();
  }

  // The reply, or the name of the error.
  std::string outcome(const Slot& slot) {
    run();
    commit();
    static const std::map<Errc, std::string> kNames{
        {Errc::forbidden, "forbidden"}, {Errc::conflict, "conflict"}, {Errc::too_old, "too_old"},
        {Errc::abandoned, "abandoned"}, {Errc::busy, "busy"},         {Errc::invalid, "invalid"}};
    const Result<std::string>& answer = slot->value();
    return answer ? *answer : kNames.at(answer.error().code);
  }

  std::string ask(const std::string& owner, const std::string& client, uint64_t number,
                  std::string body = "pay") {
    return outcome(send_as(owner, client, number, std::move(body)));
  }

  // A failover just after a checkpoint.
  void reload() {
    cut();
    crash();
  }

  // All since the last checkpoint is lost.
  void crash() {
    inbox.reset();
    journal = Journal::load(image.read_journal()).value();
    queue.clear();
    held.clear();
    start();
  }

  void give_key_room(size_t bytes) {
    image.sizes.key_pages = bytes / kPageSize;
    inbox->tables().keys().grow_to(image.sizes);
  }

  void cut() {
    std::string changes = inbox->tables().take_changes(++checkpoints);
    image.apply(changes.append(journal.take_changes().view()));
  }

  void read(const std::function<void()>& reads) {
    while (!inbox->attempt(reads)) supply();
  }

  bool moves_to_pages;
  Version level = kNinthLevel;
  VmId vm{1};
  bool disk_reads = true;  // For upkeep.
  TestImage image;
  Journal journal = Journal::load({}).value();
  std::vector<std::function<void()>> held;
  uint64_t generation = 0;
  CheckpointNumber checkpoints = 0;
  Time clock;
  std::optional<Inbox> inbox;
  std::vector<GuestRequest> queue;
  int runs = 0;
  std::string before_reply;
  std::string after_reply;

 private:
  void start() {
    inbox.emplace(
        journal, Generation{++generation},
        [this](std::function<void()> action) { held.push_back(std::move(action)); }, [this] { return clock; },
        [this] { return checkpoints + 1; }, [this] { return level; });
    inbox->tables().keys().grow_to(image.sizes);
    inbox->hostnames().open(vm);
  }

  void supply() {
    image.supply(inbox->tables().pages());
    inbox->tables().keep_up();
  }

  Inbox::Wait wait_of(const Submission& submission) {
    for (;; supply()) {
      if (const Inbox::Wait wait = inbox->wait_of(submission); wait != Inbox::Wait::pages) return wait;
    }
  }
};

}  // namespace keel
