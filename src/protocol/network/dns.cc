#include "protocol/network/dns.h"

namespace keel::network::dns {
namespace {

constexpr size_t kHeader = 12;
constexpr size_t kLongestName = 255;  // As it is sent.
constexpr size_t kLongestLabel =
    63;  // A larger length is a pointer, and the first name has nothing to point at.
constexpr size_t kAnswer = 16;
static_assert(kHeader + kLongestName + 4 + kMostAddresses * kAnswer <= 512);

constexpr uint16_t kIsResponse = 0x8000;
constexpr uint16_t kOpcode = 0x7800;
constexpr uint16_t kRecursionDesired = 0x0100;
constexpr uint16_t kRecursionAvailable = 0x0080;
constexpr uint16_t kPointsAtQuestion = 0xc000 | kHeader;
constexpr uint16_t kTypeA = 1;
constexpr uint16_t kClassInternet = 1;
constexpr uint16_t kSecondsToLive = 5;  // Asking again is cheap, and a bank may have moved.

uint16_t word_at(std::string_view bytes, size_t at) {
  return static_cast<uint8_t>(bytes[at]) << 8 | static_cast<uint8_t>(bytes[at + 1]);
}

void add_words(std::string& bytes, std::initializer_list<size_t> words) {
  for (const size_t word : words) bytes += {static_cast<char>(word >> 8), static_cast<char>(word)};
}

}  // namespace

std::optional<Query> parse_query(std::string_view message) {
  if (message.size() < kHeader || (word_at(message, 2) & (kIsResponse | kOpcode)) != 0 ||
      word_at(message, 4) != 1)
    return std::nullopt;
  Query query{.id = word_at(message, 0), .wants_recursion = (word_at(message, 2) & kRecursionDesired) != 0};
  const std::string_view body = message.substr(kHeader, kLongestName + 4);
  size_t at = 0;
  while (at < body.size() && body[at] != 0) {
    const size_t length = static_cast<uint8_t>(body[at]);
    const std::string_view label = body.substr(at + 1, length);
    if (length > kLongestLabel || label.find('.') != std::string_view::npos) return std::nullopt;
    if (at > 0) query.name += '.';
    for (const char c : label) query.name += c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
    at += 1 + length;
  }
  if (at + 5 > body.size()) return std::nullopt;
  query.wants_ipv4 = word_at(body, at + 1) == kTypeA && word_at(body, at + 3) == kClassInternet;
  query.question = body.substr(0, at + 5);
  return query;
}

std::string respond(const Query& query, Code code, std::span<const Ipv4> addresses) {
  KEEL_ASSERT(addresses.size() <= kMostAddresses);
  const size_t flags = kIsResponse | kRecursionAvailable | (query.wants_recursion ? kRecursionDesired : 0);
  std::string message;
  add_words(message, {query.id, flags | static_cast<size_t>(code), 1, addresses.size(), 0, 0});
  message += query.question;
  for (const Ipv4 address : addresses)
    add_words(message,
              {kPointsAtQuestion, kTypeA, kClassInternet, 0, kSecondsToLive, 4, address >> 16, address});
  return message;
}

}  // namespace keel::network::dns
