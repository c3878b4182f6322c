#include "client/errors.h"

#include <algorithm>
#include <array>

namespace keel {
namespace {

struct Form {
  Errc errc;
  int status;
  std::string_view code;
};

constexpr std::array kForms{
    Form{Errc::invalid, 400, "invalid"},     Form{Errc::forbidden, 403, "forbidden"},
    Form{Errc::not_found, 404, "not_found"}, Form{Errc::conflict, 409, "conflict"},
    Form{Errc::fenced, 409, "fenced"},       Form{Errc::too_old, 410, "too_old"},
    Form{Errc::too_large, 413, "too_large"}, Form{Errc::busy, 429, "busy"},
    Form{Errc::corrupt, 500, "corrupt"},     Form{Errc::io, 500, "io"},
    Form{Errc::abandoned, 409, "abandoned"}, Form{Errc::unavailable, 503, "unavailable"},
    Form{Errc::unknown, 504, "unknown"},     Form{Errc::id_required, 428, "id_required"}};

const Form& form_of(Errc code) {
  const auto* found = std::ranges::find(kForms, code, &Form::errc);
  KEEL_ASSERT(found != kForms.end());
  return *found;
}

std::string text_field(const Json& body, const char* name) {
  const auto found = body.find(name);
  return found != body.end() && found->is_string() ? found->get<std::string>() : "";
}

}  // namespace

std::string_view error_code(Errc code) { return form_of(code).code; }

Json error_json(const Error& error) {
  Json body{{"error", error_code(error.code)}, {"message", error.message}};
  if (!error.reason.empty()) body["reason"] = error.reason;
  return body;
}

HttpResponse error_response(const Error& error) {
  return {form_of(error.code).status, to_text(error_json(error)) + "\n"};
}

Result<HttpResponse> check_response(HttpResponse response) {
  if (response.status / 100 == 2) return response;
  const Json body = parse_json(response.body).value_or(Json());
  const auto* form = std::ranges::find(kForms, text_field(body, "error"), &Form::code);
  if (form == kForms.end()) return fail(Errc::unknown, "the host answered with status {}", response.status);
  return tl::unexpected(Error{form->errc, text_field(body, "message"), text_field(body, "reason")});
}

}  // namespace keel
