// What the program reads of a client's request, and what the client reads of the program's response.
#pragma once

#include <boost/container/small_vector.hpp>

#include "gateway/client_authority.h"
#include "gateway/courier.h"
#include "gateway/exposure.h"
#include "net/http_server.h"

namespace keel::gateway {

using FieldValues = boost::container::small_vector<std::string_view, 2>;
FieldValues values_of(const HttpRequest& request, std::string_view wanted);

// Gives the request's hostname, or an empty one if it has none that could be exposed. A target that is a
// whole URL becomes a path and a Host.
Result<std::string> take_hostname(HttpRequest& request);

// Its first line and its fields, for the program.
std::string head_for_program(const HttpRequest& request, const std::optional<ClientCertificate>& certificate);

// Clients take "no" as leave to send the work again under another key, so it speaks for all tries of a key.
enum class Ran : uint8_t { no, maybe };
// An error of Keel's own. docs/guide/gateway.md lists the codes.
HttpResponse refusal(int status, std::string_view code, const std::string& message, Ran ran);
HttpResponse response_for(Delivery delivery, bool to_head, Ran earlier_tries);

}  // namespace keel::gateway
