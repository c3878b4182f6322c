// The bodies of docs/bank-protocol.md, for both of its ends.
#pragma once

#include "api/errors.h"
#include "api/json.h"
#include "protocol/ports/outlet.h"

namespace keel::bank {

struct Send {
  Token token;
  Batch batch;
};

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

template <class Read>
auto parse_response(Result<HttpResponse> response, Read read) {
  return std::move(response).and_then(check_response).and_then([&](const HttpResponse& accepted) {
    return parse(accepted.body, read);
  });
}

}  // namespace keel::bank
