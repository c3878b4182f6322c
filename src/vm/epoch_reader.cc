#include "vm/epoch_reader.h"

#include <cstring>

#include "protocol/network/batch.h"
#include "vm/call_frames.h"
#include "vm/channel.h"

namespace keel::vm {
namespace {

// Charged for each frame, so that a stream of tiny ones also ends a turn.
constexpr size_t kFrameCost = 64;

tl::unexpected<Error> bad(std::string_view what) { return fail(Errc::io, "the runner sent {}", what); }

template <class Header>
std::optional<Header> take_header(std::string_view& body) {
  if (body.size() < sizeof(Header)) return std::nullopt;
  Header header{};
  std::memcpy(&header, body.data(), sizeof header);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // The compiler may not read the original again.
  body.remove_prefix(sizeof header);
  return header;
}

}  // namespace

Result<EpochReader::Progress> EpochReader::read(size_t budget) {
  Progress progress;
  while (const auto frame = ring_.peek()) {
    const size_t cost = frame->body.size() + kFrameCost;
    progress.more = cost > budget;
    if (progress.more) break;
    budget -= cost;
    if (const auto taken = take(*frame, progress.epochs); !taken) return pass_on(taken);
    ring_.pop();
    ++progress.frames;
  }
  if (ring_.broken()) return bad("a broken frame");
  return progress;
}

Result<> EpochReader::take(const Frame& frame, std::vector<Epoch>& epochs) {
  const std::string_view body = frame.body;
  if (body.empty()) return bad("an empty frame");
  switch (frame.kind) {
    case FrameKind::changes:
      return take_changes(body);
    case FrameKind::swap:
      return take_swap(body);
    case FrameKind::call:
      return take_call(body);
    case FrameKind::reply:
      return take_reply(body);
    case FrameKind::packet:
      return take_packet(body);
    case FrameKind::console:
      if (epoch_.console.size() + body.size() > limits::kConsole) return bad("too much console text");
      epoch_.console += body;
      return {};
    case FrameKind::cut:
      return take_cut(body, epochs);
    case FrameKind::passed:
      return take_passing(body);
    case FrameKind::up:
      epoch_.up = true;
      return {};
    case FrameKind::root_laid:
      epoch_.root_laid = true;
      return {};
    case FrameKind::switching:
      epoch_.switching = true;
      return {};
    case FrameKind::owed:
      return take_owed(body);
    case FrameKind::unlisted:
      return take_unlisted(body);
    default:
      return bad("an unknown frame");
  }
}

Result<> EpochReader::take_changes(std::string_view body) {
  const size_t start = changes_.size();
  if (start + body.size() > kMaxEpochBytes) return bad("too large an epoch");
  changes_ += body;
  if (!valid_changes(std::string_view(changes_).substr(start), sizes_, Author::guest)) {
    return bad("an invalid patch");
  }
  return {};
}

Result<> EpochReader::take_swap(std::string_view body) {
  const auto header = take_header<SwapFrame>(body);
  if (!header || epoch_.swaps.size() >= limits::kOpenSwaps) return bad("an invalid swap");
  const size_t key = header->key_size;
  const size_t expected = std::max(header->expected_size, 0);
  if (key == 0 || key > limits::kKey || expected > limits::kValue || key + expected > body.size() ||
      body.size() - key - expected > limits::kValue) {
    return bad("an invalid swap");
  }
  GuestSwap& swap = epoch_.swaps.emplace_back();
  swap.outlet = header->outlet;
  swap.inputs_before = header->inputs_before;
  swap.key = body.substr(0, key);
  if (header->expected_size >= 0) swap.expected = body.substr(key, expected);
  swap.value = body.substr(key + expected);
  return {};
}

Result<> EpochReader::take_call(std::string_view body) {
  constexpr size_t kMostSteps =
      256 * limits::kOpenSwaps;  // A program may close on many old responses at once.
  const auto header = take_header<CallFrame>(body);
  reply_bytes_ += body.size();
  if (!header || header->step > static_cast<uint32_t>(CallStep::wants) ||
      body.size() > limits::kCallHead + limits::kCallBody || reply_bytes_ > kMaxEpochBytes ||
      epoch_.calls.size() >= kMostSteps) {
    return bad("an invalid call");
  }
  epoch_.calls.push_back({static_cast<CallStep>(header->step), header->ticket, header->outlet, header->serial,
                          std::string(body)});
  return {};
}

Result<> EpochReader::take_reply(std::string_view body) {
  const auto header = take_header<ReplyFrame>(body);
  reply_bytes_ += body.size();
  if (!header || body.size() > limits::kWholeMessage || reply_bytes_ > kMaxEpochBytes ||
      epoch_.replies.size() >= kMaxEpochReplies) {
    return bad("an invalid reply");
  }
  epoch_.replies.push_back({header->ticket, std::string(body)});
  return {};
}

Result<> EpochReader::take_packet(std::string_view body) {
  if (body.size() > network::kLargestRecord || packets_.size() + body.size() > kMaxEpochBytes ||
      ++packet_count_ > kMaxEpochPackets) {
    return bad("an invalid packet");
  }
  network::add_record(packets_, body);
  return {};
}

Result<> EpochReader::take_passing(std::string_view body) {
  constexpr size_t kMostInputs = 2 * (limits::kOpenSwaps + limits::kOpenRequests);
  const auto passing = take_header<Passing>(body);
  if (!passing || epoch_.passings.size() >= kMostInputs) return bad("an invalid order of inputs");
  epoch_.passings.push_back(*passing);
  return {};
}

// A program that has overwritten its kernel can make these wrong, which is not its host's failure.
Result<> EpochReader::take_owed(std::string_view body) {
  const auto record = take_header<OwedRecord>(body);
  std::vector<OwedSwap>& list = owed_list_ ? owed_list_->consumed : owed_;
  if (!record || list.size() >= kMostOwedListed) return bad("an invalid list of what is owed");
  const OwedNumbers& swap = record->swap;
  const auto text = [](const auto& bytes, size_t size) {
    return std::string(bytes.data(), std::min(size, bytes.size()));
  };
  const bool valid = swap.verdict <= static_cast<uint32_t>(SwapVerdict::in_doubt);
  list.push_back({.serial = swap.serial,
                  .outlet = swap.outlet,
                  .swap = swap.swap,
                  .number = swap.number,
                  .verdict = valid ? static_cast<SwapVerdict>(swap.verdict) : SwapVerdict::open,
                  .key = text(record->key, swap.key_size),
                  .value = text(record->value, swap.value_size),
                  .value_size = swap.value_size});
  return {};
}

Result<> EpochReader::take_unlisted(std::string_view body) {
  const auto unlisted = take_header<Unlisted>(body);
  if (!unlisted) return bad("an invalid list of what is owed");
  std::ranges::reverse(owed_);
  owed_list_ = {std::exchange(owed_, {}), unlisted->count, unlisted->newest_serial};
  return {};
}

Result<> EpochReader::take_cut(std::string_view body, std::vector<Epoch>& epochs) {
  const auto cut = take_header<CutFrame>(body);
  if (!cut) return bad("an invalid cut");
  epoch_.changes = Bytes(std::exchange(changes_, {}));
  if (std::exchange(packet_count_, 0) > 0) epoch_.packets = Bytes(std::exchange(packets_, {}));
  reply_bytes_ = 0;
  epoch_.inputs_taken = cut->inputs_taken;
  if (cut->exited != 0) epoch_.exit = GuestExit{cut->exit_code, cut->exit_signal};
  epoch_.last = cut->last != 0 || cut->exited != 0;
  epoch_.owing = cut->owing.owing();
  epoch_.owing.list.swap(owed_list_);
  epochs.push_back(std::exchange(epoch_, {}));
  return {};
}

}  // namespace keel::vm
