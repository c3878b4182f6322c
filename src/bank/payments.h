// Keyed payments, as an ordinary bank's API takes them. They let the bench rehearse calls.
//
// The ledger keeps each as a swap that it has numbered itself, on a stream that no host can open.
#pragma once

#include <fmt/format.h>

#include <string>

#include "base/hash.h"

namespace keel::bank {

inline constexpr std::string_view kPaymentsPrefix = "payments/";

inline std::string payments_stream(std::string_view account) {
  return std::string(kPaymentsPrefix) += account;
}
inline bool is_payments_stream(std::string_view stream) { return stream.starts_with(kPaymentsPrefix); }

// What is kept of a payment: how it begins, and a digest of it all.
inline std::string payment_value(std::string_view body) {
  constexpr size_t kKept = 32;
  return std::string(body.substr(0, kKept)) + fmt::format("{:016x}", hash64(body));
}

inline uint64_t digest_in_payment(const std::string& value) {
  constexpr size_t kDigits = 16;
  return std::strtoull(&value[value.size() - std::min(value.size(), kDigits)], nullptr, 16);
}

}  // namespace keel::bank
