#include "kernel/services/http/call_desk.h"

#include <cstring>

#include "kernel/services/http/devices.h"
#include "kernel/services/http/holder_notes.h"
#include "kernel/services/http/large_response.h"
#include "kernel/services/http/owed.h"
#include "vm/call_frames.h"

namespace keel::kernel {
namespace {

using kernel_notes::Order;

// Each outlet may pass its share by one call. With many outlets, the host would have no room for all those.
constexpr size_t kMostOpenBytes = 2 * limits::kOpenCallBytes - limits::kCallBody;

uint64_t last_write = 0;
boost::intrusive::list<HeldWrite, SizeNotKept> all_held;
uint64_t last_ticket = 0;
size_t unfinished = 0;  // At all desks, with those whose responses come in parts.
std::vector<CallDesk*> all_desks;

}  // namespace

HeldWrite::HeldWrite(unsigned outlet, std::function<void()> on_loan)
    : number_(++last_write),
      outlet_(outlet),
      accepted_before_(requests_accepted()),
      on_loan_(std::move(on_loan)) {
  all_held.push_back(*this);
}

void HeldWrite::obey(Order order, uint64_t number) {
  for (HeldWrite& write : all_held) {
    if ((order == Order::lend_spare || order == Order::lend_any) && write.number_ == number)
      write.lend(order);
    if (order != Order::list || write.loan_ == Order::lend_any) continue;
    tell_holder(write.outlet_, {kernel_notes::Note::Kind::held_write, write.number_,
                                latest_open_ticket(write.accepted_before_)});
  }
}

void HeldWrite::lend(Order loan) {
  if (loan_ != Order::lend_any) loan_ = loan;
  on_loan_();
}

CallDesk::CallDesk(unsigned outlet, size_t outlets)
    : outlet_(outlet), counts_(limits::kOpenSwaps, outlets), bytes_(limits::kOpenCallBytes, outlets) {
  all_desks.push_back(this);
}

CallDesk::Totals CallDesk::totals() {
  Totals all;
  for (const CallDesk* desk : all_desks) {
    all.borrowed_count += desk->counts_.borrowed(desk->open_count_);
    all.borrowed_bytes += desk->bytes_.borrowed(desk->open_bytes_);
    all.bytes += desk->open_bytes_;
  }
  return all;
}

bool CallDesk::has_room(std::optional<Order> loan) const {
  if (loan) {
    const auto is_under = [](size_t count, size_t most) { return count < most + most / 3; };
    return loan == Order::lend_any ||
           (is_under(open_count_, counts_.most) && is_under(unfinished, limits::kOpenSwaps) &&
            is_under(open_bytes_, bytes_.most));
  }
  const Totals all = totals();
  return counts_.has_room(open_count_, all.borrowed_count) && unfinished < limits::kOpenSwaps &&
         bytes_.has_room(open_bytes_, all.borrowed_bytes) && all.bytes < kMostOpenBytes;
}

SwapPointer CallDesk::call(const HttpMessage& head, std::string_view target, std::string_view body,
                           std::optional<Order> loan) {
  if (!has_room(loan)) return nullptr;
  if (unfinished >= kernel_notes::kMostCalls)
    return answered(
        error_reply(http::status::service_unavailable, "not-sent", "too many of the VM's calls are open"));
  const std::string first_line = (head.method + ' ').append(target);
  std::string text = first_line + '\n';
  for (const auto& [name, value] : head.fields) text.append(name).append(":").append(value).append("\n");
  text += '\n';

  const owed::Name name{outlet_, last_ticket + 1};
  auto swap = std::make_shared<Swap>();
  swap->number = name.number;
  swap->is_outcome = head.method != "GET" && head.method != "HEAD";
  // Nothing may fail once the call is made.
  std::map<uint64_t, Open> fresh{{name.number, {swap, text.size() + body.size()}}};
  vm::CallOrder order{{.ticket = name.number, .outlet = outlet_},
                      as_word(text.data()),
                      text.size(),
                      as_word(body.data()),
                      body.size()};
  if (swap->is_outcome) order.frame.serial = owed::add_call(name, first_line, body);
  const int64_t result = call_runner(vm::KernelCall::outlet_call, &order);
  if (result < 0) {
    owed::withdraw(name);
    if (result == -EAGAIN) return nullptr;
    return answered(
        error_reply(http::status::service_unavailable, "not-sent", "this host cannot make the call"));
  }
  ++last_ticket;
  if (swap->is_outcome) owed::note_made(name, 0);
  open_bytes_ += text.size() + body.size();
  ++open_count_;
  ++unfinished;
  open_.merge(fresh);
  return swap;
}

void CallDesk::on_answer(const keel_event& event) {
  vm::AnswerHeader header;
  std::memcpy(static_cast<void*>(&header), event.client, sizeof header);
  const auto entry = open_.find(header.ticket);
  if (entry == open_.end()) return;
  const SwapPointer& swap = entry->second.swap;
  if (header.total <= kLargestUnasked) {
    swap->response.assign(event.data, event.size);
    swap->large.reset();
  } else {
    if (!swap->large) {
      swap->large = std::make_shared<LargeResponse>(header.ticket);
      if (swap.use_count() == 1) swap->large->give_up();  // Its connection has gone already.
    }
    swap->large->on_answer(header, {event.data, event.size});
    if (header.is_stored != 0) leave_share(entry->second);  // The host has let go of the request.
    if (!swap->large->has_all_come()) return swap->decided.wake();
  }

  const auto verdict = static_cast<SwapVerdict>(header.verdict);
  owed::withdraw({outlet_, verdict == SwapVerdict::open ? header.ticket : header.replaces});
  owed::note_decided({outlet_, header.ticket}, verdict, has_spare_memory());
  swap->decided.wake();
  leave_share(entry->second);
  open_.erase(entry);
  if (unfinished-- < limits::kOpenSwaps) return;
  for (CallDesk* desk : all_desks) desk->wake_writers(desk->open_count_ + 1 < desk->counts_.most);
}

void CallDesk::leave_share(Open& call) {
  if (call.bytes == 0) return;
  const bool lacked_bytes = open_bytes_ >= bytes_.most;
  const bool all_lacked_bytes = totals().bytes >= kMostOpenBytes;
  open_bytes_ -= std::exchange(call.bytes, 0);
  --open_count_;
  wake_writers(lacked_bytes || open_count_ + 1 < counts_.most);
  if (!all_lacked_bytes) return;
  for (CallDesk* desk : all_desks) desk->wake_writers(true);
}

void CallDesk::wake_writers(bool all) {
  while (room.release_one() && all) continue;
}

}  // namespace keel::kernel
