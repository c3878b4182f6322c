#include "tunnel/tun_device.h"

#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <cstring>

#include "protocol/network/batch.h"
#include "tunnel/bundle.h"

namespace keel::tunnel {
namespace {

using network::kLargestRecord;
using network::kRecordHead;

// About a tenth of a millisecond, after which the loop's other work gets a turn.
constexpr int kPacketsPerTurn = 64;
constexpr size_t kBytesPerTurn = 128 * KiB;

}  // namespace

TunDevice::TunDevice(Executor executor, std::string name, OnPackets on_packets)
    : executor_(std::move(executor)),
      name_(std::move(name)),
      on_packets_(std::move(on_packets)),
      buffer_(kBytesPerTurn + kRecordHead + kLargestRecord, '\0'),
      timer_(executor_) {
  open();
}

void TunDevice::open() {
  const Result<int> descriptor = attach();
  if (!descriptor) return lose(descriptor.error().message);
  trouble_.clear();
  device_.emplace(executor_, *descriptor);
  device_->when_readable([this] { read(); });
}

Result<int> TunDevice::attach() const {
  // With enough privilege TUNSETIFF would make one, to which nothing is routed.
  if (name_.size() >= IFNAMSIZ || ::if_nametoindex(name_.c_str()) == 0)
    return fail(Errc::not_found, "it does not exist");
  const int device = ::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  if (device < 0) return fail(Errc::io, "/dev/net/tun: {}", std::strerror(errno));
  ifreq request{};
  name_.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  if (::ioctl(device, TUNSETIFF, &request) == 0) return device;
  const int error = errno;
  ::close(device);
  if (error == EINVAL) return fail(Errc::invalid, "it is not a TUN device with one queue");
  if (error == EBUSY) return fail(Errc::busy, "another process has it open");
  return fail(Errc::io, "{}", error == EPERM ? "it was not made for this user" : std::strerror(error));
}

void TunDevice::lose(std::string_view why) {
  trouble_ = fmt::format("cannot use the TUN device {}: {}", name_, why);
  device_.reset();
  timer_.after(kReopenAfter, [this] { open(); });
}

void TunDevice::read() {
  size_t size = 0;
  for (int count = 0; count < kPacketsPerTurn && size < kBytesPerTurn; ++count) {
    OffloadHeader unused;  // Linux has been offered no offloads, so each packet is whole.
    const std::array<iovec, 2> parts{
        {{&unused, sizeof unused}, {&buffer_[size + kRecordHead], kLargestRecord}}};
    const ssize_t got = ::readv(device_->descriptor(), parts.data(), parts.size());
    if (got < 0 && errno != EAGAIN)
      return lose(errno == EBADFD ? "it has been deleted" : std::strerror(errno));
    if (std::cmp_less_equal(got, sizeof unused)) break;
    network::write_record_head(&buffer_[size], got - sizeof unused);
    size += kRecordHead + got - sizeof unused;
  }
  device_->when_readable([this] { read(); });
  if (size > 0) on_packets_(std::string_view(buffer_).substr(0, size));
}

void TunDevice::write(VmId from, Bytes packets) {
  // When the whole is full, a VM that has less than its share still gets in.
  const auto queue = queues_.find(from);
  const size_t own = queue == queues_.end() ? 0 : queue->second.bytes;
  const bool is_over_share = queued_bytes_ >= kMostQueuedInAll && own >= kMostQueuedInAll / queues_.size();
  if (own >= kMostQueued || is_over_share || packets.empty()) return void(dropped_bytes_ += packets.size());
  if (queues_.empty()) run_soon(executor_, life_.guard([this] { write_turn(); }));
  queued_bytes_ += packets.size();
  queues_[from].bytes += packets.size();
  queues_[from].batches.push_back(std::move(packets));
}

// A write never waits: Linux routes the packet, or drops it, within the call.
void TunDevice::write_turn() {
  auto next = queues_.upper_bound(last_served_);
  if (next == queues_.end()) next = queues_.begin();
  last_served_ = next->first;
  Queue& queue = next->second;
  size_t bytes = 0;
  for (int count = 0; count < kPacketsPerTurn && bytes < kBytesPerTurn && !queue.batches.empty(); ++count) {
    Bytes& batch = queue.batches.front();
    std::string_view rest = batch.view();
    const bool has_one = take_bundle(rest, bundle_);
    const size_t size = has_one ? batch.size() - rest.size() : batch.size();
    if (!has_one || !device_ || ::write(device_->descriptor(), bundle_.data(), bundle_.size()) < 0)
      dropped_bytes_ += size;
    bytes += size;
    queue.bytes -= size;
    queued_bytes_ -= size;
    batch = batch.slice(size);
    if (batch.empty()) queue.batches.pop_front();
  }
  if (queue.batches.empty()) queues_.erase(next);
  if (!queues_.empty()) run_soon(executor_, life_.guard([this] { write_turn(); }));
}

}  // namespace keel::tunnel
