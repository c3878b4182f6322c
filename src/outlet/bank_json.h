// The bodies of docs/bank-protocol.md, for both of its ends.
#pragma once

#include <nlohmann/json.hpp>

#include "net/http.h"
#include "protocol/ports/outlet.h"

namespace keel::bank {

struct Send {
  Token token;
  Batch batch;
};

using Json = nlohmann::json;

// Each `read_` throws on a value of the wrong shape, so call them through `parse`.
Json write_token(Token token);
Token read_token(const Json& in);
Json write_opened(const Opened& opened);
Opened read_opened(const Json& in);
Json write_send(Token token, const Batch& batch);
Send read_send(const Json& in);
Json write_outcomes(const std::vector<Outcome>& outcomes);
std::vector<Outcome> read_outcomes(const Json& in);

std::string to_base64(std::string_view bytes);
std::string read_base64(const Json& in, const char* field);
std::optional<std::string> read_optional_base64(const Json& in, const char* field);
uint64_t read_count(const Json& in, const char* field);

template <class Read>
auto parse(std::string_view text, Read read) -> Result<std::invoke_result_t<Read, Json>> {
  try {
    return read(Json::parse(text));
  } catch (const std::exception& error) {
    return fail(Errc::invalid, "malformed body: {}", error.what());
  }
}

HttpResponse error_response(const Error& error);
Error read_error(const HttpResponse& response);

template <class Read>
auto parse_response(const Result<HttpResponse>& response, Read read) -> decltype(parse("", read)) {
  if (!response) return pass_on(response);
  if (response->status != 200) return tl::unexpected(read_error(*response));
  return parse(response->body, read);
}

}  // namespace keel::bank
