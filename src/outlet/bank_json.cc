#include "outlet/bank_json.h"

#include <openssl/evp.h>

#include <algorithm>

namespace keel::bank {
namespace {

const Json& read_array(const Json& in, const char* field) {
  const Json& array = in.at(field);
  if (!array.is_array()) throw std::invalid_argument(fmt::format("{} is not an array", field));
  return array;
}

}  // namespace

std::string to_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()), reinterpret_cast<const uint8_t*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

std::string read_base64(const Json& in, const char* field) {
  const auto& text = in.at(field).get_ref<const std::string&>();
  std::string bytes(text.size() / 4 * 3, '\0');
  const size_t padding = text.size() - std::min(text.find('='), text.size());
  // OpenSSL takes '=' anywhere, and counts it as zeros.
  if (text.size() % 4 != 0 || padding > 2 || (padding > 0 && text.back() != '=') ||
      EVP_DecodeBlock(reinterpret_cast<uint8_t*>(bytes.data()), reinterpret_cast<const uint8_t*>(text.data()),
                      static_cast<int>(text.size())) != static_cast<int>(bytes.size())) {
    throw std::invalid_argument(fmt::format("{} is not padded base64", field));
  }
  bytes.resize(bytes.size() - padding);
  return bytes;
}

std::optional<std::string> read_optional_base64(const Json& in, const char* field) {
  if (!in.contains(field) || in.at(field).is_null()) return std::nullopt;
  return read_base64(in, field);
}

uint64_t read_count(const Json& in, const char* field) {
  const Json& value = in.at(field);
  if (!value.is_number_unsigned()) throw std::invalid_argument(fmt::format("{} is not a count", field));
  return value;
}

Json write_token(Token token) { return {{"generation", token.generation.value}, {"attempt", token.attempt}}; }

Token read_token(const Json& in) { return {{read_count(in, "generation")}, read_count(in, "attempt")}; }

Json write_opened(const Opened& opened) {
  Json out = write_outcomes(opened.outcomes);
  out["last_applied"] = opened.last_applied;
  return out;
}

Opened read_opened(const Json& in) { return {read_count(in, "last_applied"), read_outcomes(in)}; }

Json write_send(Token token, const Batch& batch) {
  Json out = write_token(token);
  out["first"] = batch.first;
  out["settled"] = batch.settled;
  Json& requests = out["requests"] = Json::array();
  for (const SwapRequest& request : batch.requests) {
    Json& item = requests.emplace_back();
    item["key"] = to_base64(request.key);
    item["value"] = to_base64(request.value);
    if (request.expected) item["expected"] = to_base64(*request.expected);
  }
  return out;
}

Send read_send(const Json& in) {
  Send send{read_token(in), {.first = read_count(in, "first"), .settled = read_count(in, "settled")}};
  for (const Json& item : read_array(in, "requests")) {
    SwapRequest& request = send.batch.requests.emplace_back();
    request.key = read_base64(item, "key");
    request.expected = read_optional_base64(item, "expected");
    request.value = read_base64(item, "value");
  }
  return send;
}

Json write_outcomes(const std::vector<Outcome>& outcomes) {
  Json out;
  Json& list = out["outcomes"] = Json::array();
  for (const Outcome& outcome : outcomes) {
    Json& item = list.emplace_back();
    item["number"] = outcome.number;
    item["swapped"] = outcome.swapped;
    if (outcome.found) item["found"] = to_base64(*outcome.found);
  }
  return out;
}

std::vector<Outcome> read_outcomes(const Json& in) {
  std::vector<Outcome> outcomes;
  for (const Json& item : read_array(in, "outcomes")) {
    Outcome& outcome = outcomes.emplace_back();
    outcome.number = read_count(item, "number");
    outcome.swapped = item.at("swapped");
    if (!outcome.swapped) outcome.found = read_optional_base64(item, "found");
  }
  return outcomes;
}

}  // namespace keel::bank
