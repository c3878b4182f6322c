#include "host/gate/relay.h"

#include <sys/socket.h>

#include <array>

#include "net/timer.h"

namespace keel::host {
namespace {

constexpr size_t kPiece = 32 * KiB;
// Far more than HTTP/2 lets a caller send before it has heard from etcd.
constexpr size_t kMostHeld = 1 * MiB;

}  // namespace

GateRelay::GateRelay(std::unique_ptr<TlsStream> party, std::unique_ptr<Socket> etcd, Hooks hooks)
    : party_(std::move(party)), etcd_(std::move(etcd)), hooks_(std::move(hooks)) {
  soon(&GateRelay::inward);
  soon(&GateRelay::outward);
}

void GateRelay::end() { std::exchange(hooks_.ended, nullptr)(); }

void GateRelay::soon(void (GateRelay::*step)()) {
  run_soon(etcd_->executor(), life_.guard([this, step] { (this->*step)(); }));
}

Result<size_t> GateRelay::read_piece() {
  std::array<char, kPiece> piece;  // NOLINT(*-member-init)
  Result<size_t> got = party_->read(piece);
  if (got) unsent_.append(piece.data(), *got);
  return got;
}

// False if the party has gone, or sends more than can be held.
bool GateRelay::read_all() {
  while (unsent_.size() <= kMostHeld) {
    if (const Result<size_t> got = read_piece(); !got || *got == 0) return got.has_value();
  }
  return false;
}

void GateRelay::answer(std::string_view text) {
  party_->write(text);
  if (party_->flush()) party_->end_output();
  end();
}

void GateRelay::inward() {
  if (unsent_.empty()) {
    const Result<size_t> got = read_piece();
    if (!got) return end();
    if (*got == 0) return party_->socket().when_readable([this] { inward(); });
    if (const auto intercept = std::exchange(hooks_.intercept, nullptr)) {
      if (const std::optional<std::string> text = intercept(unsent_)) return answer(*text);
    }
  }
  const Result<bool> passes = hooks_.may_pass();
  if (!passes) return end();
  if (!*passes) return hold();
  const ssize_t sent = ::send(etcd_->descriptor(), unsent_.data(), unsent_.size(), MSG_NOSIGNAL);
  if (sent < 0) return errno == EAGAIN ? etcd_->when_writable([this] { inward(); }) : end();
  unsent_.erase(0, sent);
  soon(&GateRelay::inward);
}

// It goes on reading, since the end of a connection comes after its data. The calls of a party that has
// given up must not reach etcd later.
void GateRelay::hold() {
  if (!read_all()) return end();
  party_->socket().when_readable(held_.emplace().guard([this] { hold(); }));
}

void GateRelay::release() {
  if (!held_) return;
  held_.reset();
  soon(&GateRelay::resume);
}

void GateRelay::resume() { read_all() ? inward() : end(); }

void GateRelay::outward() {
  const Result<bool> flushed = party_->flush();
  if (!flushed) return end();
  if (!*flushed) return party_->socket().when_writable([this] { outward(); });
  std::array<char, kPiece> piece;  // NOLINT(*-member-init)
  const ssize_t got = ::recv(etcd_->descriptor(), piece.data(), piece.size(), 0);
  if (got < 0 && errno == EAGAIN) return etcd_->when_readable([this] { outward(); });
  if (got == 0) party_->end_output();
  if (got <= 0) return end();
  party_->write({piece.data(), static_cast<size_t>(got)});
  soon(&GateRelay::outward);
}

}  // namespace keel::host
