// Judges the certificates of callers, for an exposure that asks for them.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/result.h"

struct x509_store_st;

namespace keel::gateway {

// The certificates alone, as PEM, so that a key in the same file goes no further. There must be one.
Result<std::string> certificates_in(std::string_view pem);

struct ClientCertificate {
  std::string subject;  // As in RFC 2253, and in printable ASCII.
  std::string sha256;
  std::string holder;     // Tells callers apart, and outlasts a renewal.
  time_t good_until = 0;  // When the first of its chain expires.
};

// For one thread.
class ClientAuthority {
 public:
  explicit ClientAuthority(std::string_view pem);

  // `chain` is as in Stranger::certificates.
  Result<ClientCertificate> check(const std::vector<std::string>& chain, time_t now);

 private:
  Result<ClientCertificate> verify(const std::vector<std::string>& chain, time_t now) const;

  std::shared_ptr<x509_store_st> store_;
  // By the certificate's bytes. To verify one takes longer than all the rest of a request.
  std::map<std::string, ClientCertificate> verified_;
};

}  // namespace keel::gateway
