#include "bank/operator_json.h"

#include <boost/describe/enum_from_string.hpp>
#include <boost/describe/enum_to_string.hpp>

namespace keel::bank {
namespace {

constexpr double kMaxReplyMs = 60'000;

double read_between(const Object& in, const char* field, double low, double high) {
  const double value = in.contains(field) ? in.at(field).to_number<double>() : low;
  if (value < low || value > high) {
    throw std::invalid_argument(fmt::format("{} must be from {} to {}", field, low, high));
  }
  return value;
}

AuditEntry read_entry(const Object& in) {
  AuditEntry entry;
  if (!boost::describe::enum_from_string(std::string(read_text(in, "kind")).c_str(), entry.kind)) {
    throw std::invalid_argument("unknown kind of entry");
  }
  entry.decided_ns = read_time(in, "decided_ns");
  entry.durable_ns = read_time(in, "durable_ns");
  entry.stream = read_text(in, "stream");
  entry.token = read_token(in);
  entry.number = read_count(in, "number");
  if (entry.kind != AuditKind::applied) return entry;
  entry.settled = read_count(in, "settled");
  entry.key = read_base64(in, "key");
  entry.value = read_base64(in, "value");
  entry.swapped = read_flag(in, "swapped");
  entry.found = read_optional_base64(in, "found");
  return entry;
}

}  // namespace

int64_t read_time(const Object& in, const char* field) { return static_cast<int64_t>(read_count(in, field)); }

Object write_entry(const AuditEntry& entry) {
  Object out = write_token(entry.token);
  out["kind"] = boost::describe::enum_to_string(entry.kind, "?");
  out["decided_ns"] = entry.decided_ns;
  out["durable_ns"] = entry.durable_ns;
  out["stream"] = entry.stream;
  out["number"] = entry.number;
  if (entry.kind != AuditKind::applied) return out;
  out["settled"] = entry.settled;
  out["key"] = to_base64(entry.key);
  out["value"] = to_base64(entry.value);
  out["swapped"] = entry.swapped;
  if (entry.found) out["found"] = to_base64(*entry.found);
  return out;
}

Object write_page(const AuditPage& page) {
  Object out{{"next", page.next}};
  auto& entries = out["entries"].emplace_array();
  for (const AuditEntry& entry : page.entries) entries.emplace_back(write_entry(entry));
  return out;
}

AuditPage read_page(const Object& in) {
  AuditPage page{.next = read_count(in, "next")};
  for (const auto& entry : read_array(in, "entries")) page.entries.push_back(read_entry(entry.as_object()));
  return page;
}

Object write_behaviour(const Behaviour& behaviour) {
  return {{"reply_median_ms", behaviour.reply_median_ms},
          {"reply_p99_ms", behaviour.reply_p99_ms},
          {"lose_reply", behaviour.lose_reply},
          {"seed", behaviour.seed}};
}

Behaviour read_behaviour(const Object& in) {
  const double median = read_between(in, "reply_median_ms", 0, kMaxReplyMs);
  return {.reply_median_ms = median,
          .reply_p99_ms = read_between(in, "reply_p99_ms", median, kMaxReplyMs),
          .lose_reply = read_between(in, "lose_reply", 0, 1),
          .seed = in.contains("seed") ? read_count(in, "seed") : 0};
}

Object write_stall(Duration length) { return {{"seconds", std::chrono::duration<double>(length).count()}}; }

Duration read_stall(const Object& in) {
  return std::chrono::round<Duration>(1s * read_between(in, "seconds", 0, kMaxStallSeconds));
}

}  // namespace keel::bank
