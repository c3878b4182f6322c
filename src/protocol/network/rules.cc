#include "protocol/network/rules.h"

#include <algorithm>
#include <ranges>

#include "protocol/limits.h"
#include "protocol/program/http_guest.h"
#include "protocol/records/stored_json.h"

namespace keel::network {
namespace {

using stored_json::json;

constexpr std::string_view kClient = "client:";
constexpr std::string_view kAnyTunnel = "tunnel";
constexpr size_t kLongestName = 253;  // RFC 1035, as is the next.
constexpr size_t kLongestLabel = 63;
constexpr size_t kNowhere = std::string_view::npos;

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (size_t end = 0; end != kNowhere; text.remove_prefix(std::min(end + 1, text.size()))) {
    end = text.find(separator);
    parts.push_back(text.substr(0, end));
  }
  return parts;
}

// The items of "KEY=a,b".
Result<std::vector<std::string_view>> parse_list(std::string_view text, std::string_view key) {
  if (!text.starts_with(key)) return fail(Errc::invalid, "only :{} may follow the port", key);
  const auto items = split(text.substr(key.size()), ',');
  if (items.size() <= Rules::kMostSources) return items;
  return fail(Errc::too_large, "{} may list {} at most", key, Rules::kMostSources);
}

Result<std::string> parse_holder(std::string_view text) {
  if (text.starts_with(kClient) && limits::valid_name(text.substr(kClient.size()))) return std::string(text);
  return fail(Errc::invalid, "{} is not a client, such as client:branch-7. Operators need no mention",
              in_quotes(text));
}

Result<Prefix> parse_reachable(std::string_view text) {
  return parse_prefix(text).and_then([&](Prefix prefix) -> Result<Prefix> {
    const std::string_view kind = why_special(prefix);
    if (kind.empty()) return prefix;
    return fail(Errc::invalid, "{} is {}, and no guest exchanges packets with such an address", text, kind);
  });
}

bool is_digit(char c) { return c >= '0' && c <= '9'; }

// No top-level domain begins with a digit, while a resolver would read "127.1" or "0x7f000001" as an address.
bool looks_numeric(std::string_view host) {
  const std::string_view last = host.substr(host.rfind('.') + 1);
  return host.find('/') != kNowhere || last.starts_with("0x") || last.starts_with("0X") ||
         (!last.empty() && std::ranges::all_of(last, is_digit));
}

Result<std::string> parse_name(std::string_view text) {
  std::string name(text);
  for (char& c : name) c = c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
  const auto is_label = [](std::string_view label) {
    return !label.empty() && label.size() <= kLongestLabel && !label.starts_with('-') &&
           !label.ends_with('-') &&
           label.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_") == kNowhere;
  };
  if (name.size() > kLongestName || !std::ranges::all_of(split(name, '.'), is_label))
    return fail(Errc::invalid, "{} is not a host's name, such as bank.example", in_quotes(text));
  if (name == "localhost" || name.ends_with(".localhost"))
    return fail(Errc::invalid, "to a guest, {} is the VM itself: choose another name", name);
  return name;
}

Result<ListenRule> parse_listen(std::string_view text) {
  const size_t colon = text.find(':');
  const auto port = parse_port(text.substr(0, colon));
  if (!port) return pass_on(port);
  if (*port == http_guest::kOutletPort) return fail(Errc::invalid, "that is the port of the guest's outlets");
  ListenRule rule{*port};
  if (colon == kNowhere) return rule;
  const auto sources = parse_list(text.substr(colon + 1), "from=");
  if (!sources) return pass_on(sources);
  for (const std::string_view source : *sources) {
    const Result<> added =
        source.find(':') != kNowhere
            ? parse_holder(source).map([&](std::string holder) { rule.holders.push_back(std::move(holder)); })
            : parse_reachable(source).map([&](Prefix prefix) { rule.from.push_back(prefix); });
    if (!added) return pass_on(added);
  }
  return rule;
}

Result<ConnectRule> parse_connect(std::string_view text) {
  const size_t first = text.find(':');
  const size_t second = first == kNowhere || text.starts_with('[') ? kNowhere : text.find(':', first + 1);
  const auto target = parse_target(text.substr(0, second));
  if (!target) return pass_on(target);
  ConnectRule rule{*target, second != kNowhere};
  if (!rule.via_tunnel) return rule;
  if (target->addresses.length < 32) return fail(Errc::invalid, "a tunnel leads to one address or name");
  const auto ways = parse_list(text.substr(second + 1), "via=");
  if (!ways) return pass_on(ways);
  for (const std::string_view way : *ways) {
    if (way == kAnyTunnel) continue;
    const auto holder = parse_holder(way);
    if (!holder)
      return reword(holder.error(), "{}, and via=tunnel admits them alone", holder.error().message);
    rule.holders.push_back(*holder);
  }
  return rule;
}

template <class Rule>
Result<std::vector<Rule>> parse_each(const std::vector<std::string>& texts, std::string_view option,
                                     Result<Rule> (*parse)(std::string_view)) {
  if (texts.size() > Rules::kMostRules)
    return fail(Errc::too_large, "a VM may have {} rules at most for {}", Rules::kMostRules, option);
  std::vector<Rule> rules;
  for (const std::string& text : texts) {
    const Result<Rule> rule = parse(text);
    if (!rule) return reword(rule.error(), "{} {}: {}", option, in_quotes(text), rule.error().message);
    rules.push_back(*rule);
  }
  return rules;
}

// A guest gets one answer for a name, and a tunnel knows a name only by its stand-in.
Result<> check_pair(const ConnectRule& one, const ConnectRule& other) {
  const std::string& name = one.target.name;
  const bool same_host = name.empty() ? one.target == other.target : name == other.target.name;
  if (same_host && one.via_tunnel != other.via_tunnel)
    return fail(Errc::invalid, "{} and {} must both go by a tunnel, or neither", to_text(one),
                to_text(other));
  if (!same_host && !name.empty() && stand_in_for(name) == other.target.address_in_tunnel())
    return fail(Errc::conflict, "a guest could not tell {} from {}: use an alias for one", name,
                other.target.name);
  return {};
}

template <class Rule>
std::vector<std::string> texts_of(const std::vector<Rule>& rules) {
  std::vector<std::string> texts(rules.size());
  std::ranges::transform(rules, texts.begin(), [](const Rule& rule) { return to_text(rule); });
  return texts;
}

}  // namespace

Result<Target> parse_target(std::string_view text) {
  if (text.starts_with('[')) return fail(Errc::invalid, "guests have no IPv6");
  const size_t colon = text.find(':');
  if (colon == kNowhere) return fail(Errc::invalid, "it needs a host and a port, as in bank.example:9443");
  const auto port = parse_port(text.substr(colon + 1));
  if (!port) return pass_on(port);
  std::string_view host = text.substr(0, colon);
  if (host.ends_with('.')) host.remove_suffix(1);
  if (looks_numeric(host)) return parse_reachable(host).map([&](Prefix to) { return Target{"", to, *port}; });
  return parse_name(host).map([&](std::string name) { return Target{std::move(name), {}, *port}; });
}

Result<Rules> parse_rules(const std::vector<std::string>& listen, const std::vector<std::string>& connect) {
  auto in = parse_each(listen, "--listen", parse_listen);
  if (!in) return pass_on(in);
  auto out = parse_each(connect, "--connect", parse_connect);
  if (!out) return pass_on(out);
  for (const ConnectRule& one : *out) {
    for (const ConnectRule& other : *out) {
      if (const Result<> agree = check_pair(one, other); !agree) return pass_on(agree);
    }
  }
  return Rules{.listen = std::move(*in), .connect = std::move(*out)};
}

std::string to_text(const Target& target) {
  return fmt::format("{}:{}", target.name.empty() ? to_text(target.addresses) : target.name, target.port);
}

std::string to_text(const ListenRule& rule) {
  std::vector<std::string> sources = texts_of(rule.from);
  sources.insert(sources.end(), rule.holders.begin(), rule.holders.end());
  return fmt::format("{}{}{}", rule.port, sources.empty() ? "" : ":from=", fmt::join(sources, ","));
}

std::string to_text(const ConnectRule& rule) {
  if (!rule.via_tunnel) return to_text(rule.target);
  return fmt::format("{}:via={}{}", to_text(rule.target), rule.holders.empty() ? kAnyTunnel : "",
                     fmt::join(rule.holders, ","));
}

Result<> check_rules(const Rules& rules, uint16_t http_port, const ClusterAddresses& cluster) {
  const auto check_reach = [&](Prefix prefix, bool is_direct, const std::string& rule) -> Result<> {
    if (is_direct && rules.address == 0)
      return fail(Errc::invalid, "{} needs the VM to have an address", rule);
    if (prefix.length < 32 || !cluster.contains(prefix.first)) return {};
    return fail(Errc::invalid, "{}: {} is a host's or etcd's address, with which no guest exchanges packets",
                rule, to_text(prefix));
  };
  for (const ListenRule& rule : rules.listen) {
    const std::string text = "--listen " + to_text(rule);
    if (rule.port == http_port)
      return fail(Errc::invalid, "{}: that is the --http port, whose requests must pass through the inbox",
                  text);
    for (const Prefix source : rule.from) {
      if (Result<> checked = check_reach(source, true, text); !checked) return checked;
    }
  }
  for (const ConnectRule& rule : rules.connect) {
    const Prefix to = rule.target.addresses;
    if (!rule.target.name.empty()) continue;
    if (Result<> checked = check_reach(to, to.length < 32, "--connect " + to_text(rule)); !checked)
      return checked;
  }
  return {};
}

std::string encode_rules(const Rules& rules) {
  json known{{"listen", texts_of(rules.listen)}, {"connect", texts_of(rules.connect)}};
  if (rules.address != 0) known["address"] = to_text(rules.address);
  return stored_json::join(known, stored_json::from_unknown(rules.unknown));
}

Result<Rules> decode_rules(std::string_view text) {
  const auto corrupt = [](std::string_view why) {
    return fail(Errc::corrupt, "the VM's network rules cannot be read: {}", why);
  };
  try {
    json object = stored_json::parse(text);
    const auto texts = [&](const char* name) {
      return stored_json::take_or(object, name, json::array()).get<std::vector<std::string>>();
    };
    const std::vector<std::string> listen = texts("listen");
    Result<Rules> rules = parse_rules(listen, texts("connect"));
    if (!rules) return corrupt(rules.error().message);
    if (object.contains("address")) {
      const auto address = parse_ipv4(stored_json::take(object, "address").get<std::string>());
      if (!address || is_special(*address)) return corrupt("its address is not one that a VM can have");
      rules->address = *address;
    }
    rules->unknown = stored_json::to_unknown(object);
    return rules;
  } catch (const std::exception& error) {
    return corrupt(error.what());
  }
}

}  // namespace keel::network
