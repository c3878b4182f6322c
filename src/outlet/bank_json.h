// The bodies of docs/guide/bank-protocol.md, for both of its ends. Every instruction passes through here, so
// it uses Boost.JSON, which reads and writes long strings many times faster than the API's library.
#pragma once

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "client/errors.h"
#include "protocol/ports/outlet.h"

namespace keel::bank {

struct Send {
  Token token;
  Batch batch;
};

using Object = boost::json::object;
using boost::json::serialize;

// Each `read_` throws on a value of the wrong shape, so call them through `parse`.
Object write_token(Token token);
Token read_token(const Object& in);
Object write_opened(const Opened& opened);
Opened read_opened(const Object& in);
std::string send_text(Token token, const Batch& batch);
Send read_send(const Object& in);
Object write_outcomes(const std::vector<Outcome>& outcomes);
std::vector<Outcome> read_outcomes(const Object& in);
Object write_decision(const Decision& decision);
Decision read_decision(const Object& in);  // A line of `keel-bank audit` is one too.
Object write_history(const StreamHistory& history);
StreamHistory read_history(const Object& in);

std::string to_base64(std::string_view bytes);
std::string read_base64(const Object& in, const char* field);
std::optional<std::string> read_optional_base64(const Object& in, const char* field);
std::string_view read_text(const Object& in, const char* field);
uint64_t read_count(const Object& in, const char* field);
bool read_flag(const Object& in, const char* field);
const boost::json::array& read_array(const Object& in, const char* field);

// Reads each object in the array named "outcomes".
template <class Read>
auto read_each_outcome(const Object& in, Read read) {
  std::vector<std::invoke_result_t<Read, Object>> all;
  for (const auto& each : read_array(in, "outcomes")) all.push_back(read(each.as_object()));
  return all;
}

template <class Read>
auto parse(std::string_view text, Read read) -> Result<std::invoke_result_t<Read, Object>> {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  try {
    return read(boost::json::parse(text).as_object());
  } catch (const boost::system::system_error& error) {  // Its `what` names Boost's source files.
    return fail(Errc::invalid, "malformed body: {}", error.code().message());
  } catch (const std::exception& error) {
    return fail(Errc::invalid, "malformed body: {}", error.what());
  }
}

template <class Read>
auto parse_response(Result<HttpResponse> response, Read read) {
  return std::move(response).and_then(check_response).and_then([&](const HttpResponse& accepted) {
    return parse(accepted.body, read);
  });
}

}  // namespace keel::bank
