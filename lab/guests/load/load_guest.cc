#include "load/load_guest.h"

#include "base/codec.h"
#include "base/overloaded.h"

namespace keel::load {
namespace {

// Work that falls due is gathered for this long, so that a fast rate does not mean a wake-up for each page.
constexpr double kRestSeconds = 0.002;
// Work due just before the end has this long to finish.
constexpr double kGraceSeconds = 0.1;
// During a burst, how much background work may go between two pieces of it.
constexpr int kPiecesBesideBurst = 256;

// For the heap, which holds the open instructions and their receipts. A service's messages pass through
// there too, and it is given requests only while it has memory free.
size_t spare_pages(Devices& devices, const Setup& setup) {
  if (setup.swaps.is_service) return devices.memory_size() / kPage / 2;
  return pages_for(std::min(512 * KiB + setup.swaps.chain * 32 * KiB, 5 * MiB));
}

}  // namespace

LoadGuest::Parts::Parts(Devices& devices, const Setup& setup)
    : ledger(devices, devices.disk_blocks() + devices.memory_size() / kPage),
      numbers(devices, setup.swaps.instructions),
      teller(devices, numbers, ledger, setup),
      disk(devices, ledger, devices.disk_blocks() - numbers.disk_blocks(), setup),
      memory(devices, ledger, devices.disk_blocks(), spare_pages(devices, setup), setup) {}

std::string LoadGuest::set_up(const Setup& setup) {
  if (parts_) return "it has been set up already";
  const uint64_t pages = devices_.memory_size() / kPage;
  const uint64_t ledger_pages = pages_for((devices_.disk_blocks() + pages) * sizeof(uint32_t));
  const uint64_t needed =
      ledger_pages + pages / 8 + setup.disk.blocks.max + spare_pages(devices_, setup) + 64;
  if (needed >= devices_.memory_free() / kPage) return "its memory is too small for this disk and this chain";
  parts_ = std::make_unique<Parts>(devices_, setup);
  end_ = setup.end;
  return {};
}

void LoadGuest::on_request(uint64_t ticket, std::string_view body) {
  Request request;
  Decoder decoder(Bytes(nullptr, body));
  decoder.get(request);
  const bool in_turn = parts_ || std::holds_alternative<Setup>(request.order);
  if (!decoder.ok() || request.version != kMessageVersion || !in_turn) {
    devices_.reply(ticket, encode(Ready{"this guest takes orders from keel bench of the same version"}));
    return;
  }
  clock_offset_ = std::max(clock_offset_, request.now - static_cast<double>(devices_.now()) * 1e-9);
  const auto answer = [&](const auto& value) { devices_.reply(ticket, encode(value)); };
  std::visit(
      Overloaded{
          [&](const Setup& setup) { answer(Ready{set_up(setup)}); },
          [&](const Start&) {
            working_ = true;
            devices_.reply(ticket, {});
          },
          [&](const Instruction& instruction) { parts_->teller.begin(instruction, ticket, request.now); },
          [&](const Burst& burst) { parts_->memory.begin_burst(burst, ticket); },
          [&](const Audit&) { answer(audit()); },
          [&](const ReadNumbers& read) { answer(parts_->numbers.read(read.from)); },
      },
      request.order);
}

void LoadGuest::on_outcome(const SwapOutcome& outcome) {
  auto finished = parts_->teller.take(outcome, run_time());
  if (!finished) return;
  finished->receipt.link = next_link();
  finished->receipt.damage = parts_->ledger.damage();
  devices_.reply(finished->ticket, encode(finished->receipt));
}

Link LoadGuest::next_link() {
  run_time();
  link_ = {link_.place + 1, link_.after, mix(mix(link_.after, parts_->ledger.root()), latest_clock_)};
  return link_;
}

double LoadGuest::run_time() {
  const int64_t clock = devices_.now();
  if (clock < latest_clock_) parts_->ledger.note_damage("monotonic time went back");
  latest_clock_ = clock;
  return static_cast<double>(clock) * 1e-9 + clock_offset_;
}

double LoadGuest::next_due() const {
  if (!working_) return kNever;
  return std::min(parts_->memory.pacer().due(), parts_->disk.due());
}

int64_t LoadGuest::wake_at() const {
  if (parts_ && parts_->memory.bursting()) return 0;
  const double due = next_due();
  if (due == kNever) return INT64_MAX;
  return std::max<int64_t>(std::llround((std::max(due, rest_until_) - clock_offset_) * 1e9) + 1, 0);
}

void LoadGuest::work() {
  if (!parts_) return;
  const bool bursting = parts_->memory.bursting();
  const auto finished = bursting ? parts_->memory.continue_burst() : std::nullopt;
  const double now = run_time();
  if (finished) devices_.reply(*finished, encode(now));

  if (now > end_ + kGraceSeconds) working_ = false;
  for (int piece = 0; piece < (bursting ? kPiecesBesideBurst : 1) && next_due() <= now; ++piece) {
    if (parts_->memory.pacer().due() <= parts_->disk.due()) {
      parts_->memory.touch_next();
    } else {
      parts_->disk.do_next();
    }
  }
  if (next_due() > now) rest_until_ = now + kRestSeconds;
}

Audited LoadGuest::audit() {
  working_ = false;
  parts_->ledger.audit();
  parts_->memory.audit();
  parts_->disk.audit();
  parts_->numbers.audit(parts_->ledger);
  return {.link = next_link(),
          .damage = parts_->ledger.damage(),
          .memory = parts_->memory.pacer().work(),
          .disk = parts_->disk.work(),
          .swaps = parts_->teller.swaps(),
          .numbers = parts_->numbers.count(),
          .folded = parts_->numbers.folded(),
          .folded_digest = parts_->numbers.folded_digest()};
}

}  // namespace keel::load
