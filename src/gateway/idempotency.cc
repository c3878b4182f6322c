#include "gateway/idempotency.h"

#include <boost/algorithm/string.hpp>
#include <boost/container/flat_set.hpp>

#include "client/sha256.h"
#include "gateway/credentials.h"
#include "gateway/multipart.h"

namespace keel::gateway {
namespace {

constexpr size_t kLongestKey = 255;
constexpr size_t kUsualParts = 256;  // Bytes, of what a fingerprint covers.

// The draft has it in quotes, and most clients send it bare. Both are the same key.
Result<std::string> parse_key(std::string_view text) {
  std::string key;
  key.reserve(text.size());
  const bool quoted = text.size() >= 2 && text.starts_with('"') && text.ends_with('"');
  if (quoted) text = text.substr(1, text.size() - 2);
  for (size_t i = 0; i < text.size(); ++i)
    key += text[quoted && text[i] == '\\' && i + 1 < text.size() ? ++i : i];
  if (!key.empty() && key.size() <= kLongestKey &&
      std::ranges::all_of(key, [](char c) { return c >= ' ' && c <= '~'; }))
    return key;
  return fail(Errc::invalid, "an Idempotency-Key is 1 to {} characters of printable ASCII", kLongestKey);
}

// Keys that were kept below the eighth level have only this, so it must never change.
std::string fingerprint_of(const HttpRequest& request, std::string_view body_digest, const Terms& terms,
                           std::string_view certificate) {
  std::string parts;
  parts.reserve(kUsualParts);
  const auto add = [&](std::string_view part) {
    parts.append(std::to_string(part.size())).append(":").append(part);
  };
  add(request.method);
  add(request.target);
  add(body_digest);
  add(certificate);
  boost::container::small_flat_set<std::string_view, 4> credentials{"authorization", "cookie"};
  credentials.insert(terms.credential_headers.begin(), terms.credential_headers.end());
  for (const std::string_view name : credentials) {
    for (const std::string_view value : values_of(request, name)) {
      add(name);
      add(value);
    }
  }
  return sha256(parts);
}

// Their responses would only take the room of those that must not run twice.
bool only_reads(const HttpRequest& request) {
  return request.method == "GET" || request.method == "HEAD" || request.method == "OPTIONS" ||
         request.method == "TRACE";
}

uint64_t hash_of_upload(const HttpRequest& request, std::string_view key) {
  const FieldValues types = values_of(request, "Content-Type");
  const auto parts = types.size() == 1 ? without_boundaries(types[0], request.body) : std::nullopt;
  return parts ? short_hash(key, fmt::format("{} {} {}", request.method, request.target, *parts)) : 0;
}

}  // namespace

Ran earlier_tries_of(const HttpRequest& request) {
  return only_reads(request) || values_of(request, "Idempotency-Key").empty() ? Ran::no : Ran::maybe;
}

bool is_safe_to_repeat(const HttpRequest& request) {
  return only_reads(request) || earlier_tries_of(request) == Ran::maybe;
}

Result<std::optional<Idempotency>> idempotency_of(const HttpRequest& request, const Exposure& exposure,
                                                  const std::optional<ClientCertificate>& certificate) {
  const FieldValues keys = values_of(request, "Idempotency-Key");
  if (keys.empty()) return std::nullopt;
  const Result<std::string> key = keys.size() == 1
                                      ? parse_key(keys[0])
                                      : fail(Errc::invalid, "a request has one Idempotency-Key at most");
  if (!key && only_reads(request)) return std::nullopt;
  if (!key) return pass_on(key);
  const Terms& terms = exposure.terms;
  Caller caller = caller_of(request, terms, *key);
  const std::string body_digest = sha256(request.body);
  KeyBinding binding{
      .request = sha256(fmt::format("{} {} {}", request.method, request.target, body_digest)).substr(0, 32),
      .holder = certificate ? short_hash(*key, certificate->holder) : 0,
      .headers = std::move(caller.headers),
      .upload = hash_of_upload(request, *key)};
  const auto taker = [&](std::string_view text) {
    return static_cast<uint32_t>(short_hash(request.stranger->address, text) >> 32);
  };
  return Idempotency{
      .key = exposure.hostname + ' ' + *key,
      .fingerprint = fingerprint_of(request, body_digest, terms, certificate ? certificate->sha256 : ""),
      .lifetime = std::chrono::seconds(terms.key_lifetime_s),
      .freeing_statuses = {terms.no_effect_statuses.begin(), terms.no_effect_statuses.end()},
      .binding = encode_binding(std::move(binding)),
      .address = taker(""),
      .caller = taker(caller.credentials + (certificate ? certificate->holder : "")),
      .only_reads = only_reads(request)};
}

}  // namespace keel::gateway
