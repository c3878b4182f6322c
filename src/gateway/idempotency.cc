#include "gateway/idempotency.h"

#include <boost/algorithm/string.hpp>

#include "client/sha256.h"
#include "protocol/wire/key_binding.h"

namespace keel::gateway {
namespace {

constexpr size_t kLongestKey = 255;

// The draft has it in quotes, and most clients send it bare. Both are the same key.
Result<std::string> parse_key(std::string_view text) {
  std::string key;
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
std::string fingerprint_of(const HttpRequest& request, const Terms& terms, std::string_view certificate) {
  std::string parts;
  const auto add = [&](std::string_view part) {
    fmt::format_to(std::back_inserter(parts), "{}:{}", part.size(), part);
  };
  add(request.method);
  add(request.target);
  add(sha256(request.body));
  add(certificate);
  std::set<std::string_view> credentials{"authorization", "cookie"};
  credentials.insert(terms.credential_headers.begin(), terms.credential_headers.end());
  for (const std::string_view name : credentials) {
    for (const std::string_view value : values_of(request, name)) {
      add(name);
      add(value);
    }
  }
  return sha256(parts);
}

// Many servers take an underscore for a dash.
std::string plain_name(std::string name) {
  boost::to_lower(name, std::locale::classic());
  std::ranges::replace(name, '_', '-');
  return name;
}

// Services name these headers as they like, but nearly always from the same few words.
bool is_usual_credential(const std::string& name) {
  const auto has_any = [words = '-' + name + '-'](std::initializer_list<std::string_view> wanted) {
    return std::ranges::any_of(wanted, [&](std::string_view word) { return boost::contains(words, word); });
  };
  const bool may_change_between_tries =
      has_any({"idempoten", "signature", "-sign-", "-hmac-", "nonce", "-time", "-date-", "-request-id-",
               "trace", "correlation", "retry", "attempt", "-user-agent-", "csrf", "xsrf", "captcha", "-sec-",
               "-ssl-session-", "-tls-session-"});
  return !may_change_between_tries &&
         has_any(
             {"auth",     "cookie",       "key-",   "token",      "secret",    "password", "credential",
              "-jwt-",    "session",      "-user",  "account",    "tenant",    "merchant", "customer",
              "consumer", "-org-",        "organi", "client-id-", "clientid-", "-app-id-", "application-id-",
              "email",    "-client-cert", "-dn-"});
}

// With the key in it, a kept hash does not show that two requests had one credential.
uint64_t short_hash(std::string_view key, std::string_view text) {
  return from_hex(sha256(fmt::format("{}\n{}", key, text)).substr(0, 16)) | 1;
}

KeyBinding binding_of(const HttpRequest& request, const Terms& terms, const std::string& key,
                      const std::optional<ClientCertificate>& certificate) {
  std::set<std::string> declared;
  std::map<std::string, std::string> lines;  // By name.
  for (const std::string& name : terms.credential_headers) lines[*declared.insert(plain_name(name)).first];
  for (const auto& [given, value] : request.fields) {
    const std::string name = plain_name(given);
    if (name == "host" || name == "idempotency-key" || name == "content-length") continue;
    // Those that find no room count as one credential together.
    const bool has_room = lines.contains(name) || lines.size() + 1 < KeyBinding::kMostHeaders;
    lines[has_room ? name : ""] += fmt::format("{}:{}\n", name, value);
  }
  KeyBinding binding{
      .request =
          sha256(fmt::format("{} {} {}", request.method, request.target, sha256(request.body))).substr(0, 32),
      .holder = certificate ? short_hash(key, certificate->holder) : 0};
  for (const auto& [name, text] : lines) {
    binding.headers.push_back({static_cast<uint32_t>(short_hash("", name) >> 32),
                               text.empty() ? 0 : short_hash(key, text),
                               name.empty() || declared.contains(name) || is_usual_credential(name)});
  }
  return binding;
}

}  // namespace

Result<std::optional<Idempotency>> idempotency_of(const HttpRequest& request, const Exposure& exposure,
                                                  const std::optional<ClientCertificate>& certificate) {
  const std::vector<std::string_view> keys = values_of(request, "Idempotency-Key");
  // Their responses would only take the room of those that must not run twice.
  const bool only_reads = request.method == "GET" || request.method == "HEAD" ||
                          request.method == "OPTIONS" || request.method == "TRACE";
  if (keys.empty() || only_reads) return std::nullopt;
  if (keys.size() > 1) return fail(Errc::invalid, "a request has one Idempotency-Key at most");
  const Terms& terms = exposure.terms;
  return parse_key(keys[0]).map([&](const std::string& key) {
    return std::optional(Idempotency{exposure.hostname + ' ' + key,
                                     fingerprint_of(request, terms, certificate ? certificate->sha256 : ""),
                                     std::chrono::seconds(terms.key_lifetime_s),
                                     {terms.no_effect_statuses.begin(), terms.no_effect_statuses.end()},
                                     encode_binding(binding_of(request, terms, key, certificate))});
  });
}

}  // namespace keel::gateway
