// How an Error crosses the HTTP API: a status, and {"error": CODE, "message": TEXT}, with "reason" if it has
// one.
#pragma once

#include "client/json.h"
#include "net/http.h"

namespace keel {

std::string_view error_code(Errc code);
Json error_json(const Error& error);
HttpResponse error_response(const Error& error);
// Passes a 2xx response through, and turns any other into its Error.
Result<HttpResponse> check_response(HttpResponse response);

}  // namespace keel
