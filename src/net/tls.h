#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "net/executor.h"
#include "net/expiry.h"
#include "net/revocations.h"

struct ssl_st;

namespace keel {

struct TlsFiles {
  std::filesystem::path ca;  // One authority, or two while they are being rotated.
  std::filesystem::path certificate;
  std::filesystem::path key;
};

// What a process needs for mutual TLS 1.3, as a server and as a client. Copies share one state, and any
// thread may use them.
class Tls {
 public:
  // Refuses a certificate that has expired, that no authority signed, or that does not match the key.
  // `for_outside` is for a client of another's service, whose authority need not have signed the client's.
  static Result<Tls> load(const TlsFiles& files, bool for_outside = false);

  // For a client of an ordinary HTTPS service, which may have only TLS 1.2. With no `ca` it trusts the
  // system's authorities, and with no certificate it shows none. Make another in place of a reload.
  static Result<Tls> for_service(const TlsFiles& files);

  // Reads the files again, for new connections. On failure nothing changes.
  Result<> reload() const;

  // Fails for a certificate from another issuer than Keel, which is good enough to reach an outside service.
  Result<Identity> identity() const;
  Expiry expiry() const;  // Of the certificate, or of its authority if that is no later.
  PeerExpiries& peers() const;
  Revocations& revocations() const;

  // For a server of ordinary clients, with TLS 1.2 too, and with no use for `files.ca`. It lets in anyone,
  // and asks for a certificate if `asks` holds for the server name that the client gave, which may be empty.
  // `asks` runs on the threads for handshakes.
  static Result<Tls> for_anyone(const TlsFiles& files, std::function<bool(std::string_view)> asks);
  bool is_for_anyone() const;

  using Session = std::unique_ptr<ssl_st, void (*)(ssl_st*)>;
  Session new_session() const;
  // A few threads for handshakes, started when first asked for. A handshake takes a millisecond of CPU and
  // hundreds may come at once, which no event loop can spare.
  Executor handshake_threads() const;

 private:
  struct State;
  explicit Tls(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace keel
