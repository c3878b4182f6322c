#include "outlet/bank_json.h"

#include <openssl/evp.h>

#include <algorithm>

namespace keel::bank {
namespace {

using boost::json::value;

const value& require(const Object& in, const char* field, std::string_view what, bool (*fits)(const value&)) {
  const value* found = in.if_contains(field);
  if (found == nullptr || !fits(*found))
    throw std::invalid_argument(fmt::format("{} must be {}", field, what));
  return *found;
}

void append_base64(std::string& text, std::string_view bytes) {
  const size_t start = text.size();
  text.resize(start + (bytes.size() + 2) / 3 * 4);
  EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data() + start),
                  reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int>(bytes.size()));
}

void write_outcome(Object& out, const Outcome& outcome) {
  out["number"] = outcome.number;
  out["swapped"] = outcome.swapped;
  if (outcome.found) out["found"] = to_base64(*outcome.found);
}

Outcome read_outcome(const Object& in) {
  Outcome outcome{read_count(in, "number"), read_flag(in, "swapped")};
  if (!outcome.swapped) outcome.found = read_optional_base64(in, "found");
  if (outcome.too_large()) outcome.found = outcome.found->substr(0, Outcome::kMaxFound);
  return outcome;
}

}  // namespace

std::string_view read_text(const Object& in, const char* field) {
  return require(in, field, "a string", [](const value& it) { return it.is_string(); }).get_string();
}

uint64_t read_count(const Object& in, const char* field) {
  const auto is_count = [](const value& it) {
    return it.is_uint64() || (it.is_int64() && it.get_int64() >= 0);
  };
  return require(in, field, "a whole number", is_count).to_number<uint64_t>();
}

bool read_flag(const Object& in, const char* field) {
  return require(in, field, "true or false", [](const value& it) { return it.is_bool(); }).get_bool();
}

const boost::json::array& read_array(const Object& in, const char* field) {
  return require(in, field, "an array", [](const value& it) { return it.is_array(); }).get_array();
}

std::string to_base64(std::string_view bytes) {
  std::string text;
  append_base64(text, bytes);
  return text;
}

std::string read_base64(const Object& in, const char* field) {
  const std::string_view text = read_text(in, field);
  std::string bytes(text.size() / 4 * 3, '\0');
  const size_t padding = text.size() - std::min(text.find('='), text.size());
  // OpenSSL takes '=' anywhere, and counts it as zeros.
  if (text.size() % 4 != 0 || padding > 2 || (padding > 0 && text.back() != '=') ||
      EVP_DecodeBlock(reinterpret_cast<uint8_t*>(bytes.data()), reinterpret_cast<const uint8_t*>(text.data()),
                      static_cast<int>(text.size())) != static_cast<int>(bytes.size())) {
    throw std::invalid_argument(fmt::format("{} must be padded base64", field));
  }
  bytes.resize(bytes.size() - padding);
  return bytes;
}

std::optional<std::string> read_optional_base64(const Object& in, const char* field) {
  if (!in.contains(field) || in.at(field).is_null()) return std::nullopt;
  return read_base64(in, field);
}

Object write_token(Token token) {
  return {{"generation", token.generation.value}, {"attempt", token.attempt}};
}

Token read_token(const Object& in) { return {{read_count(in, "generation")}, read_count(in, "attempt")}; }

Object write_opened(const Opened& opened) {
  Object out = write_outcomes(opened.outcomes);
  out["last_applied"] = opened.last_applied;
  return out;
}

Opened read_opened(const Object& in) { return {read_count(in, "last_applied"), read_outcomes(in)}; }

// Straight as text, since it has only numbers and base64, and carries most of the bytes.
std::string send_text(Token token, const Batch& batch) {
  constexpr size_t kForNames = 128;
  size_t room = 2 * kForNames;
  for (const SwapRequest& request : batch.requests) {
    const size_t expected = request.expected ? request.expected->size() : 0;
    room += (request.key.size() + expected + request.value.size()) / 3 * 4 + kForNames;
  }
  std::string text = fmt::format(R"({{"generation":{},"attempt":{},"first":{},"settled":{},"requests":[)",
                                 token.generation.value, token.attempt, batch.first, batch.settled);
  text.reserve(room);
  for (const SwapRequest& request : batch.requests) {
    append_base64(text += R"({"key":")", request.key);
    if (request.expected) append_base64(text += R"(","expected":")", *request.expected);
    append_base64(text += R"(","value":")", request.value);
    text += &request == &batch.requests.back() ? R"("})" : R"("},)";
  }
  text += "]}";
  return text;
}

Send read_send(const Object& in) {
  const Token token = read_token(in);
  Send send{token, {.first = read_count(in, "first"), .settled = read_count(in, "settled")}};
  for (const value& element : read_array(in, "requests")) {
    const Object& item = element.as_object();
    SwapRequest& request = send.batch.requests.emplace_back();
    request.key = read_base64(item, "key");
    request.expected = read_optional_base64(item, "expected");
    request.value = read_base64(item, "value");
  }
  return send;
}

Object write_outcomes(const std::vector<Outcome>& outcomes) {
  Object out;
  auto& list = out["outcomes"].emplace_array();
  for (const Outcome& outcome : outcomes) write_outcome(list.emplace_back(nullptr).emplace_object(), outcome);
  return out;
}

std::vector<Outcome> read_outcomes(const Object& in) { return read_each_outcome(in, read_outcome); }

Object write_decision(const Decision& decision) {
  Object out;
  write_outcome(out, decision.outcome);
  if (decision.request) {
    out["key"] = to_base64(decision.request->key);
    out["value"] = to_base64(decision.request->value);
  }
  return out;
}

Decision read_decision(const Object& in) {
  Decision decision{read_outcome(in)};
  if (auto key = read_optional_base64(in, "key"))
    decision.request = {std::move(*key), read_base64(in, "value")};
  return decision;
}

Object write_history(const StreamHistory& history) {
  boost::json::array list;
  std::ranges::transform(history.decisions, std::back_inserter(list), write_decision);
  return {{"outcomes", std::move(list)}, {"last_applied", history.last_applied}};
}

StreamHistory read_history(const Object& in) {
  return {read_count(in, "last_applied"), read_each_outcome(in, read_decision)};
}

}  // namespace keel::bank
