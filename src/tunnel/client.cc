#include "tunnel/client.h"

#include <openssl/rand.h>

#include "client/audit_header.h"
#include "client/errors.h"
#include "protocol/wire/reasons.h"

namespace keel::tunnel {
namespace {

constexpr size_t kLongestAnswer = 64 * KiB;

uint64_t new_session() {
  uint64_t session = 0;
  while (session == 0)
    KEEL_ASSERT(RAND_bytes(reinterpret_cast<unsigned char*>(&session), sizeof session) == 1);
  return session;
}

bool is_refusal(const Error& error) {
  return error.code == Errc::forbidden || error.code == Errc::not_found || error.code == Errc::invalid ||
         error.code == Errc::too_large || error.code == Errc::conflict;
}

}  // namespace

Client::Client(Executor executor, Options options, network::TunnelUses uses, Hooks hooks)
    : executor_(std::move(executor)),
      options_(std::move(options)),
      hooks_(std::move(hooks)),
      hello_{.session = new_session(), .uses = std::move(uses)},
      dialled_at_(options_.hosts.size(), kLongAgo),
      timer_(executor_),
      first_deadline_(executor_) {
  KEEL_ASSERT(!options_.hosts.empty());
  first_deadline_.after(options_.first_patience, [this] { end(last_error_); });
  dial();
}

// Only the handshakes race. The primary follows the latest hello, so only one host at a time gets one.
void Client::dial() {
  phase_ = Phase::dialling;
  const Time now = steady_now();
  timer_.at(now + kStagger, [this] { dial(); });
  for (size_t tried = 0; tried < options_.hosts.size(); ++tried) {
    const size_t host = std::exchange(host_, (host_ + 1) % options_.hosts.size());
    if (dials_.contains(host) || now - dialled_at_[host] < kStagger) continue;
    dialled_at_[host] = now;
    const Address& address = options_.hosts[host];
    dials_.try_emplace(host, executor_, options_.tls, address, "", TlsClient{.server = address.host},
                       [this, host](auto stream) { dialled(host, std::move(stream)); });
    return;
  }
}

void Client::dialled(size_t host, Result<std::unique_ptr<TlsStream>> stream) {
  dials_.erase(host);
  if (!stream) return failed(host, stream.error());
  dials_.clear();
  phase_ = Phase::upgrading;
  host_ = host;
  stream_ = std::move(*stream);
  timer_.after(kGreeting, [this] { failed(host_, {Errc::unavailable, "it does not answer"}); });
  std::string request = fmt::format("GET /v1/vms/{}/tunnel HTTP/1.1\r\n", url_escape(options_.vm));
  add_header(request, "host", to_string(options_.hosts[host]));
  add_header(request, "connection", "upgrade");
  add_header(request, "upgrade", kProtocol);
  // The trail needs two hosts' disks, for which a tunnel that has just lost a host must not wait.
  if (hello_.attempt == 0) add_header(request, kAuditHeader, "true");
  stream_->write(request + "\r\n");
  std::ignore = stream_->flush();  // A new connection has room, and the reader meets any failure.
  answer_.emplace(*stream_, HttpReader::Kind::response);
  read_answer();
}

// The host sends nothing after its answer until it has the hello, so the reader takes no byte of a frame.
void Client::read_answer() {
  const HttpMessage& answer = answer_->message();
  for (Result<HttpReader::Step> step; (step = answer_->step()) != HttpReader::Step::end;) {
    if (!step) return failed(host_, step.error());
    if (step == HttpReader::Step::wait) return stream_->socket().when_readable([this] { read_answer(); });
    if (answer.body.size() > kLongestAnswer) return failed(host_, {Errc::invalid, "its answer is too long"});
  }
  if (answer.status != 101) {
    const auto checked = check_response({answer.status, answer.body});
    return failed(host_, checked ? Error{Errc::invalid, "it does not switch to a tunnel"} : checked.error());
  }
  answer_.reset();
  phase_ = Phase::greeting;
  channel_.emplace(std::move(stream_), kGreeting,
                   Channel::Hooks{.on_frame = [this](const Frame& frame) { take(frame); },
                                  .on_end = [this](const Error& error) { failed(host_, error); },
                                  .on_drained = hooks_.on_drained});
  ++hello_.attempt;
  greeted_at_ = steady_now();
  channel_->send(to_frame(hello_));
}

void Client::take(const Frame& frame) {
  if (frame.kind == Kind::farewell) return failed(host_, read_farewell(frame.body.view()));
  if (phase_ == Phase::greeting && frame.kind == Kind::welcome)
    return welcome(read_welcome(frame.body.view()));
  if (phase_ == Phase::open && frame.kind == Kind::packets) return hooks_.on_packets(frame.body);
  if (phase_ == Phase::open && frame.kind == Kind::resume) return hooks_.on_resume();
}

void Client::welcome(const Result<Welcome>& welcome) {
  if (!welcome) return failed(host_, welcome.error());
  // A client that reconnects would otherwise repeat to the new VM what it had asked of the old.
  if (vm_ && welcome->vm != vm_)
    return failed(host_, {Errc::conflict, "another VM now has the name " + options_.vm});
  vm_ = welcome->vm;
  hello_.is_old = true;
  phase_ = Phase::open;
  channel_->set_patience(kPatience + 2 * (steady_now() - greeted_at_));
  refusers_.clear();
  is_barred_ = false;
  timer_.cancel();
  first_deadline_.cancel();
  hooks_.on_open(options_.hosts[host_], *welcome);
}

// One host's refusal may come from its own stale or wrong settings, and an end would reset every connection.
// NOLINTNEXTLINE(performance-unnecessary-value-param): the original may go with the connection.
void Client::failed(size_t host, Error error) {
  const bool was_open = is_open();
  if (phase_ != Phase::dialling) {
    hang_up();
    host_ = (host + 1) % options_.hosts.size();
  }
  if (is_refusal(error) || refusers_.empty()) last_error_ = error;
  if (is_refusal(error)) refusers_.insert(host);
  if (refusers_.size() > options_.hosts.size() / 2)
    return hello_.is_old && options_.awaits_rules && error.is(reason::kNoRule) ? await_rule(error)
                                                                               : end(error);
  dial();
  if (was_open) hooks_.on_lost(options_.hosts[host], error);
}

void Client::await_rule(const Error& error) {
  phase_ = Phase::dialling;
  dials_.clear();
  refusers_.clear();
  timer_.after(kBetweenRefusals, [this] { dial(); });
  if (!std::exchange(is_barred_, true)) hooks_.on_barred(error);
}

void Client::hang_up() {
  channel_.reset();
  answer_.reset();
  stream_.reset();
}

void Client::end(const Error& error) {
  phase_ = Phase::ended;
  hang_up();
  dials_.clear();
  timer_.cancel();
  first_deadline_.cancel();
  hooks_.on_end(error);
}

}  // namespace keel::tunnel
