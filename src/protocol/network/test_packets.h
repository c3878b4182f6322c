// Packets as bytes, for tests. None is ever sent.
#pragma once

#include "protocol/network/batch.h"
#include "protocol/network/filter.h"

namespace keel::network::test {

inline Ipv4 ip(std::string_view text) { return parse_ipv4(text).value(); }
inline tcp::Endpoint at(std::string_view address, uint16_t port) { return {ip(address), port}; }

inline constexpr Ipv4 kGuest = 0x0a280007;  // 10.40.0.7
inline constexpr uint8_t kSynAck = tcp::kSyn | tcp::kAck;

inline Rules rules(const std::vector<std::string>& listen, const std::vector<std::string>& connect,
                   Ipv4 address = kGuest) {
  Rules made = parse_rules(listen, connect).value();
  made.address = address;
  return made;
}

inline std::string packet(tcp::Endpoint from, tcp::Endpoint to, uint8_t flags, std::string_view payload = {},
                          uint32_t sequence = 1000, uint32_t acknowledgment = 2000) {
  return tcp::Packet({from, to, sequence, acknowledgment, flags}, {payload}).bytes();
}

inline Bytes batch(const std::vector<std::string>& records) {
  std::string all;
  for (const std::string& record : records) add_record(all, record);
  return Bytes(std::move(all));
}

inline std::vector<std::string> records(const Bytes& batch) {
  std::vector<std::string> all;
  std::string_view rest = batch.view();
  while (const auto record = take_record(rest)) all.emplace_back(*record);
  KEEL_ASSERT(rest.empty());
  return all;
}

inline tcp::Segment segment_of(const std::string& packet) {
  return std::get<tcp::Segment>(tcp::parse(packet));
}

inline std::string dns_query(std::string_view name, char type = 1) {
  std::string message("\x12\x34\x01\x00\x00\x01\0\0\0\0\0\0", 12);
  for (size_t at = 0, end = 0; at < name.size(); at = end + 1) {
    end = std::min(name.find('.', at), name.size());
    message.append(1, static_cast<char>(end - at)).append(name.substr(at, end - at));
  }
  return message + std::string{0, 0, type, 0, 1};
}

}  // namespace keel::network::test
