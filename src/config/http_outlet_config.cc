#include "config/http_outlet_config.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/parse.hpp>

#include "protocol/calls/call_text.h"

namespace keel {
namespace {

namespace fs = std::filesystem;

constexpr uint16_t kHttpsPort = 443;
constexpr size_t kLongestClientId = 255;  // Each open call has a copy.

double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

Duration read_seconds(const TomlTable& in, std::string_view key, Duration least, Duration most,
                      std::optional<Duration> fallback = {}) {
  if (fallback && !in.has(key)) return *fallback;
  const std::chrono::duration<double> given(in.within<double>(key, in_seconds(least), in_seconds(most)));
  return std::chrono::round<Duration>(given);
}

struct Url {
  Address address;
  std::string authority;
  std::string target;
};

Url read_url(const TomlTable& in, std::string_view key, bool may_have_query) {
  const auto text = in.get<std::string>(key);
  const auto url = boost::urls::parse_uri(text);
  if (!url || url->scheme_id() != boost::urls::scheme::https || url->has_userinfo() ||
      (url->has_query() && !may_have_query) || url->has_fragment()) {
    in.reject(key, "must be https://HOST, perhaps with a port and a path, and with nothing else");
    return {};
  }
  const std::string authority(url->encoded_host_and_port());
  const Result<Address> address =
      parse_address(url->has_port() ? authority : fmt::format("{}:{}", authority, kHttpsPort));
  if (!address || address->port == 0) in.reject(key, "has no valid host and port");
  return {address.value_or(Address{}), authority, std::string(url->encoded_target())};
}

// RFC 6749 gives the characters of each, in its appendix A.
OauthConfig read_oauth(const TomlTable& in, const HttpOutletConfig& outlet) {
  const Url url = read_url(in, "token_url", true);
  OauthConfig oauth{url.address,
                    url.authority,
                    url.target,
                    in.get<std::string>("client_id"),
                    in.find<fs::path>("secret_file"),
                    in.get<std::string>("scope", "")};
  const auto is_printable = boost::is_from_range(' ', '~');
  if (oauth.client_id.empty() || oauth.client_id.size() > kLongestClientId ||
      !boost::all(oauth.client_id, is_printable))
    in.reject("client_id", fmt::format("must be 1 to {} printable ASCII characters", kLongestClientId));
  if (!boost::all(oauth.scope, is_printable && !boost::is_any_of("\"\\")))
    in.reject("scope", "must be words of printable ASCII, with spaces between and no quotes or backslashes");
  if (!oauth.secret_file && !outlet.certificate)
    in.reject("secret_file", "is missing, and the outlet has no certificate to take its place");
  return oauth;
}

bool may_be_set(const std::string& header) { return is_field_name(header) && !is_hop_field(header); }

std::vector<uint32_t> read_no_effect_statuses(const TomlTable& in) {
  auto statuses = in.get<std::vector<uint32_t>>("no_effect_statuses", {});
  for (const uint32_t status : statuses) {
    if (status < 300 || status > 599 || is_success(status))
      in.reject("no_effect_statuses", "must be from 300 to 599, and not 303");
  }
  return statuses;
}

std::string no_effect_line(const std::vector<uint32_t>& statuses) {
  return statuses.empty() ? "" : fmt::format("no_effect_statuses = [{}]\n", fmt::join(statuses, ", "));
}

std::vector<std::string> read_repeatable(const TomlTable& in) {
  auto lines = in.get<std::vector<std::string>>("repeatable", {});
  for (const std::string& line : lines) {
    const Result<CallRequest> request = parse_call(line);
    // A method in small letters, or a wildcard, would match nothing and nobody would notice.
    if (!request || !request->target.starts_with('/') || line.find_first_of("?*\n") != std::string::npos ||
        !boost::all(request->method, boost::is_from_range('A', 'Z')))
      in.reject("repeatable",
                "must each be a method and an exact path with no query, such as \"POST /search\"");
  }
  return lines;
}

std::string list_line(std::string_view key, const std::vector<std::string>& texts) {
  if (texts.empty()) return "";
  std::vector<std::string> quoted;
  std::ranges::transform(texts, std::back_inserter(quoted), toml_quote);
  return fmt::format("{} = [{}]\n", key, fmt::join(quoted, ", "));
}

CallTerms read_terms(const TomlTable& in) {
  CallTerms terms{.key_header = in.get<std::string>("idempotency_header", ""),
                  .key_lifetime = read_seconds(in, "key_lifetime_s", 1s, 24h * 3650, Duration{}),
                  .final_statuses = in.get<std::vector<uint32_t>>("final_statuses", {}),
                  .no_effect_statuses = read_no_effect_statuses(in),
                  .varying_headers = in.get<std::vector<std::string>>("varying_headers", {}),
                  .repeatable = read_repeatable(in),
                  .renewed_headers = in.get<std::vector<std::string>>("renewed_headers", {})};
  if (in.has("idempotency_header") != in.has("key_lifetime_s"))
    in.reject("idempotency_header", "and key_lifetime_s must be given together");
  if (in.has("idempotency_header") && !may_be_set(terms.key_header))
    in.reject("idempotency_header", "must be the name of a header, such as Idempotency-Key");
  if (in.has("final_statuses") && terms.key_header.empty())
    in.reject("final_statuses", "is about resends, which need idempotency_header");
  if (std::ranges::any_of(terms.final_statuses, [](uint32_t status) { return status < 200 || status > 599; }))
    in.reject("final_statuses", "must be from 200 to 599");
  for (const uint32_t status : terms.no_effect_statuses) {
    if (std::ranges::count(terms.final_statuses, status) > 0)
      in.reject("no_effect_statuses", "must not be in final_statuses");
  }
  if (!std::ranges::all_of(terms.varying_headers, is_field_name))
    in.reject("varying_headers", "must be names of headers");
  if (in.has("renewed_headers") && terms.key_header.empty())
    in.reject("renewed_headers", "is about resends, which need idempotency_header. Use varying_headers");
  // Resends take all of a retry's headers, so none that may differ can name another account.
  if (!terms.renewed_headers.empty() && !terms.varying_headers.empty())
    in.reject("renewed_headers",
              "cannot go with varying_headers. Move those here, if none can name another account");
  for (const std::string& name : terms.renewed_headers) {
    if (!may_be_set(name) || CallField{name}.is(terms.key_header))
      in.reject("renewed_headers", "must be names of headers that a program sets, other than its key");
  }
  return terms;
}

void read_headers(const TomlTable& in, HttpOutletConfig& outlet) {
  for (const std::string& name : in.keys()) {
    const auto is_same = [&](const auto& other) { return CallField{name}.is(other.name); };
    if (!may_be_set(name) || CallField{name}.is(outlet.terms.key_header))
      in.reject(name, "is no header that an outlet can set");
    if (outlet.oauth && CallField{name}.is("Authorization")) in.reject(name, "is set by oauth");
    if (std::ranges::any_of(outlet.headers, is_same)) in.reject(name, "is given twice");
    HttpOutletConfig::Header header{name};
    if (in.is_table(name) && in.table(name).has("public")) {
      header.value = in.table(name).get<std::string>("public");
      header.is_public = true;
    } else if (in.is_table(name)) {
      header.file = in.table(name).get<fs::path>("file");
    } else {
      header.value = in.get<std::string>(name);
    }
    if (!is_field_value(header.value)) in.reject(name, "must be one line of text");
    outlet.headers.push_back(std::move(header));
  }
}

}  // namespace

HttpOutletConfig read_http_outlet(const TomlTable& in) {
  HttpOutletConfig outlet{.ca = in.find<fs::path>("ca"),
                          .certificate = in.find<fs::path>("certificate"),
                          .key = in.find<fs::path>("key"),
                          .terms = read_terms(in)};
  if (in.has("certificate") != in.has("key")) in.reject("certificate", "and key must be given together");
  const Url url = read_url(in, "url", false);
  outlet.address = url.address;
  outlet.authority = url.authority;
  outlet.path = url.target;
  if (outlet.path.ends_with('/')) outlet.path.pop_back();
  if (in.has("oauth")) outlet.oauth = read_oauth(in.table("oauth"), outlet);
  if (outlet.oauth && std::ranges::count(outlet.terms.final_statuses, kUnauthorized) > 0)
    in.reject("final_statuses", "must not have 401, which with oauth asks for a new token");
  read_headers(in.table("headers"), outlet);
  outlet.timeout = read_seconds(in, "timeout_s", 100ms, 1h, outlet.timeout);
  outlet.idle = read_seconds(in, "idle_s", 0s, 1h, outlet.idle);
  outlet.http2 = in.get<bool>("http2", outlet.http2);
  return outlet;
}

std::string to_toml(const HttpOutletConfig& outlet) {
  std::string out = fmt::format("kind = \"http\"\nurl = {}\ntimeout_s = {}\nidle_s = {}\n",
                                toml_quote("https://" + outlet.authority + outlet.path),
                                in_seconds(outlet.timeout), in_seconds(outlet.idle));
  for (const auto& [key, file] :
       {std::pair{"ca", outlet.ca}, {"certificate", outlet.certificate}, {"key", outlet.key}}) {
    if (file) out += fmt::format("{} = {}\n", key, toml_quote(file->native()));
  }
  if (const CallTerms& terms = outlet.terms; !terms.key_header.empty()) {
    out += fmt::format("idempotency_header = {}\nkey_lifetime_s = {}\nfinal_statuses = [{}]\n",
                       toml_quote(terms.key_header), in_seconds(terms.key_lifetime),
                       fmt::join(terms.final_statuses, ", "));
  }
  if (outlet.http2) out += "http2 = true\n";
  out += no_effect_line(outlet.terms.no_effect_statuses);
  out += list_line("varying_headers", outlet.terms.varying_headers);
  out += list_line("renewed_headers", outlet.terms.renewed_headers);
  out += list_line("repeatable", outlet.terms.repeatable);
  if (const std::optional<OauthConfig>& oauth = outlet.oauth) {
    out += fmt::format("oauth.token_url = {}\noauth.client_id = {}\noauth.scope = {}\n",
                       toml_quote("https://" + oauth->authority + oauth->target),
                       toml_quote(oauth->client_id), toml_quote(oauth->scope));
    if (oauth->secret_file)
      out += fmt::format("oauth.secret_file = {}\n", toml_quote(oauth->secret_file->native()));
  }
  for (const auto& [name, value, file, is_public] : outlet.headers) {
    out += fmt::format("headers.{} = {}\n", toml_quote(name),
                       file        ? fmt::format("{{ file = {} }}", toml_quote(file->native()))
                       : is_public ? fmt::format("{{ public = {} }}", toml_quote(value))
                                   : toml_quote(value));
  }
  return out;
}

VmOutletConfig read_vm_outlet(const TomlTable& in) {
  return {in.name("vm"), read_no_effect_statuses(in), read_repeatable(in)};
}

std::string to_toml(const VmOutletConfig& outlet) {
  return fmt::format("kind = \"vm\"\nvm = \"{}\"\n", outlet.vm) + no_effect_line(outlet.no_effect_statuses) +
         list_line("repeatable", outlet.repeatable);
}

}  // namespace keel
