#include "net/tls_dial.h"

namespace keel {

TlsDial::TlsDial(const Executor& executor, const Tls& tls, const Address& to, const std::string& source,
                 TlsClient client, Callback<std::unique_ptr<TlsStream>> done, std::function<bool()> may_open)
    : done_(std::move(done)), deadline_(executor) {
  const auto give_up = [this, to](std::string_view reason) {
    dial_->demote();
    finish(fail(Errc::unavailable, "cannot connect to {}: {}", to, reason));
  };
  const auto set_deadline = [this, give_up] {
    deadline_.after(kDeadline, [give_up] { give_up("it does not answer"); });
  };
  // Its time begins with its first socket, since a look-up waits 5 s for each name server that is down.
  auto opening = [set_deadline, may_open = std::move(may_open), begun = false]() mutable {
    if (!std::exchange(begun, true)) set_deadline();
    return !may_open || may_open();
  };
  dial_ = Dial::start(
      executor, to, source,
      [this, tls, client = std::move(client), give_up, set_deadline](auto socket) {
        if (!socket) return finish(pass_on(socket));
        set_deadline();
        stream_ = std::make_unique<TlsStream>(tls, std::move(*socket));
        stream_->connect(client, [this, give_up](const Result<>& greeted) {
          greeted ? finish(std::move(stream_)) : give_up(greeted.error().message);
        });
      },
      std::move(opening));
}

void TlsDial::finish(Result<std::unique_ptr<TlsStream>> result) {
  dial_.reset();
  stream_.reset();
  deadline_.cancel();
  std::exchange(done_, {})(std::move(result));
}

}  // namespace keel
