#include "gateway/credentials.h"

#include <openssl/evp.h>

#include <boost/algorithm/string.hpp>
#include <boost/endian/conversion.hpp>

#include "client/sha256.h"
#include "protocol/wire/credential_names.h"

namespace keel::gateway {
namespace {

constexpr char kPerTry = '!';  // Before a declared name, for a header that differs in each try.

using Claims = std::map<std::string, std::string>;

// What a JSON Web Token says, but for the standard claims that are new at each signing.
std::optional<Claims> claims_in(std::string_view token) {
  if (std::ranges::count(token, '.') != 2) return std::nullopt;
  std::string text(token.substr(0, token.rfind('.')).substr(token.find('.') + 1));
  std::ranges::replace(text, '-', '+');
  std::ranges::replace(text, '_', '/');
  const size_t size = text.size() * 3 / 4;
  text.resize((text.size() + 3) / 4 * 4, '=');
  std::string payload(text.size(), '\0');
  if (EVP_DecodeBlock(reinterpret_cast<uint8_t*>(payload.data()),
                      reinterpret_cast<const uint8_t*>(text.data()), static_cast<int>(text.size())) < 0)
    return std::nullopt;
  payload.resize(size);
  const Result<Json> claims = parse_json(payload);
  if (!claims || !claims->is_object()) return std::nullopt;
  Claims lasting;
  for (const auto& [name, value] : claims->items()) lasting[name] = to_text(value);
  for (const char* name : {"iat", "nbf", "exp", "nonce"}) lasting.erase(name);
  if (lasting.contains("sub")) lasting.erase("jti");  // Otherwise its id may be all that names the caller.
  return lasting;
}

// Microsoft's tokens have their id in the first of these, and the others are the issuer's own notes.
Claims without_vendors_ids(Claims claims) {
  if (!claims.contains("sub")) return claims;
  for (const char* name : {"uti", "aio", "rh"}) claims.erase(name);
  return claims;
}

std::string without_balancers_cookies(const HttpRequest& request) {
  std::vector<std::string> kept;
  for (const std::string_view value : values_of(request, "Cookie")) {
    std::vector<std::string> cookies;
    for (std::string& cookie : boost::split(cookies, value, boost::is_any_of(";"))) {
      boost::trim(cookie, std::locale::classic());
      const std::string name =
          boost::to_lower_copy(cookie.substr(0, cookie.find('=')), std::locale::classic());
      if (!cookie.empty() && !credential_names::is_surely_a_balancers(name))
        kept.push_back(std::move(cookie));
    }
  }
  return boost::join(kept, ";");
}

}  // namespace

uint64_t short_hash(std::string_view key, std::string_view text) {
  return boost::endian::load_big_u64(sha256_bytes({key, "\n", text}).data()) | 1;
}

Caller caller_of(const HttpRequest& request, const Terms& terms, const std::string& key) {
  std::set<std::string> declared;
  std::map<std::string, std::string> lines;  // By name.
  for (const std::string& given : terms.credential_headers) {
    const std::string& name = *declared.insert(credential_names::plain(given)).first;
    if (!name.starts_with(kPerTry)) lines[name];
  }
  const auto is_credential = [&](const std::string& name) {
    return name.empty() || declared.contains(name) ||
           (credential_names::is_credential(name) && !declared.contains(kPerTry + name));
  };
  bool has_secret = false;
  for (const auto& [given, value] : request.fields) {
    const std::string name = credential_names::plain(given);
    if (name == "host" || name == "idempotency-key" || name == "content-length") continue;
    // Those that find no room count as one credential together.
    const bool has_room = lines.contains(name) || lines.size() + 1 < KeyBinding::kMostHeaders;
    lines[has_room ? name : ""].append(name).append(":").append(value).append("\n");
    has_secret |= credential_names::is_secret(name) && !value.empty() && is_credential(name) &&
                  !credential_names::is_set_by_proxy(name);
  }
  Caller caller;
  for (const auto& [name, text] : lines) {
    // Keel cannot check a signature, so anyone can write a token's claims. They must not be all that a repeat
    // shows.
    const bool may_be_signed_anew =
        !declared.contains(name) &&
        (declared.contains(kPerTry + name) ||
         (has_secret && credential_names::is_set_by_proxy(name) && is_credential(name)));
    const std::optional<Claims> claims = may_be_signed_anew && std::ranges::count(text, '\n') == 1
                                             ? claims_in(text.substr(name.size()))
                                             : std::nullopt;
    KeyBinding::Header& header = caller.headers.emplace_back(
        KeyBinding::Header{.name = static_cast<uint32_t>(short_hash("", name) >> 32),
                           .value = text.empty() ? 0 : short_hash(key, text),
                           .is_credential = !claims && is_credential(name),
                           .claims = claims ? short_hash(key, to_text(*claims)) : 0});
    std::optional<std::string> lasting;
    if (claims) {
      lasting = to_text(without_vendors_ids(*claims));
    } else if (name == "cookie" && header.is_credential && !declared.contains(name)) {
      lasting = without_balancers_cookies(request);
    }
    if (lasting) header.lasting = lasting->empty() ? 0 : short_hash(key, *lasting);
    caller.credentials += lasting.value_or(header.is_credential ? text : "");
  }
  return caller;
}

}  // namespace keel::gateway
