#include "protocol/network/ipv4.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>

#include "base/hash.h"

namespace keel::network {
namespace {

struct Special {
  Prefix prefix;
  std::string_view kind;
};

// Link-local covers the clouds' metadata services, and reserved covers the broadcast address.
constexpr std::array kSpecial{Special{{0x00000000, 8}, "unspecified"}, Special{{0x7f000000, 8}, "loopback"},
                              Special{{0xa9fe0000, 16}, "link-local"}, Special{{0xe0000000, 4}, "multicast"},
                              Special{{0xf0000000, 4}, "reserved"}};

constexpr Prefix kTunnelSources{0xf1000000, 8};
constexpr Prefix kStandIns{0xf2000000, 8};
constexpr Prefix kOperatorsSources{0xf3000000, 8};

// A leading zero is refused, since some programs read it as octal.
std::optional<uint32_t> decimal(std::string_view text, uint32_t most) {
  uint32_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  const bool is_plain = error == std::errc() && end == text.data() + text.size();
  if (!is_plain || value > most || (text.size() > 1 && text[0] == '0')) return std::nullopt;
  return value;
}

Ipv4 within(Prefix prefix, uint64_t hash) {
  return prefix.first + 1 + hash % (prefix.last() - prefix.first - 1);
}

}  // namespace

Result<Ipv4> parse_ipv4(std::string_view text) {
  Ipv4 address = 0;
  std::string_view rest = text;
  for (int part = 0; part < 4; ++part) {
    const size_t end = part < 3 ? rest.find('.') : rest.size();
    const auto value = end == std::string_view::npos ? std::nullopt : decimal(rest.substr(0, end), 255);
    if (!value) return fail(Errc::invalid, "{} is not an IPv4 address, such as 10.9.0.7", in_quotes(text));
    address = address << 8 | *value;
    rest.remove_prefix(std::min(end + 1, rest.size()));
  }
  return address;
}

Result<Prefix> parse_prefix(std::string_view text) {
  const size_t slash = text.find('/');
  const auto first = parse_ipv4(text.substr(0, slash));
  if (!first) return pass_on(first);
  const auto length = slash == std::string_view::npos ? 32 : decimal(text.substr(slash + 1), 32);
  if (!length) return fail(Errc::invalid, "the length in {} must be a number from 0 to 32", in_quotes(text));
  const Prefix prefix{*first & ~Prefix{0, static_cast<int>(*length)}.last(), static_cast<int>(*length)};
  if (prefix.first == *first) return prefix;
  return fail(Errc::invalid, "{} is ambiguous: write {} for the one address, or {} for its network", text,
              to_text(*first), to_text(prefix));
}

Result<uint16_t> parse_port(std::string_view text) {
  const uint32_t port = decimal(text, UINT16_MAX).value_or(0);
  if (port == 0) return fail(Errc::invalid, "{} is not a port, which is from 1 to 65535", in_quotes(text));
  return port;
}

std::string to_text(Ipv4 address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, address >> 16 & 255, address >> 8 & 255, address & 255);
}

std::string to_text(Prefix prefix) {
  return to_text(prefix.first) + (prefix.length == 32 ? "" : fmt::format("/{}", prefix.length));
}

std::string in_quotes(std::string_view text) {
  constexpr size_t kLongest = 80;
  std::string shown(text.substr(0, kLongest));
  std::ranges::replace_if(
      shown, [](char c) { return c < ' ' || c > '~'; }, '?');
  return fmt::format("\"{}{}\"", shown, text.size() > kLongest ? "..." : "");
}

std::string_view why_special(Prefix prefix) {
  for (const Special& each : kSpecial) {
    if (each.prefix.contains(prefix)) return each.kind;
  }
  return {};
}

Ipv4 tunnel_source(uint64_t session, bool is_operators) {
  return within(is_operators ? kOperatorsSources : kTunnelSources, hash64("", session));
}

Ipv4 stand_in_for(std::string_view name) { return within(kStandIns, hash64(name)); }

}  // namespace keel::network
