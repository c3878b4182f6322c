// The text of calls: a guest's request, which is not trusted, and the responses that Keel gives by itself.
#pragma once

#include <optional>

#include "base/result.h"
#include "protocol/ports/call_outlet.h"

namespace keel {

std::string_view take_until(std::string_view& text, char separator);  // It removes the separator too.
std::string percent_decoded(std::string_view text);
// These two know only ASCII. Boost's look up a locale for each letter.
std::string lower_case(std::string_view text);
bool is_same_name(std::string_view one, std::string_view other);  // In either case.

bool is_field_name(std::string_view name);
bool is_field_value(std::string_view value);
// Whether it is about one connection or the framing, and so is for whoever writes a message to choose.
bool is_hop_field(std::string_view name);
// Whether a program could take it for one that only Keel sets.
bool is_keels_field(std::string_view name);

// Of GuestCall::request. It drops the hop's fields, and refuses a target that could leave the outlet's path.
Result<CallRequest> parse_call(std::string_view text);
// The program's own key, or an empty text. `key_header` is the outlet's, if it has one. Two keys are refused,
// since nothing says which of them the program's retry will have too.
Result<std::string> key_in(const CallRequest& request, const std::string& key_header);
void set_field(CallRequest& request, const std::string& name, std::string value);  // In place of any others.
// One spelling for all the targets that some server takes for the same path.
std::string plainest_path(std::string_view target);
// Of all but the fields, which call_print.h compares.
uint64_t digest_of(const std::string& outlet, const CallRequest& request);
// Likewise for the request that a client sends if it follows this response. 0 if that leaves the outlet.
uint64_t digest_after_redirect(const std::string& outlet, CallRequest request, std::string_view response);
std::optional<size_t> find_location(std::string_view response);  // Where that field's value begins.

inline constexpr uint32_t kUnauthorized = 401;

// One that asks for the same request at another place.
inline bool is_redirect(uint32_t status) { return status == 307 || status == 308; }
// Whether a response with this status shows that its own attempt had no effect.
inline bool is_refusal(uint32_t status) { return status / 100 == 4 || is_redirect(status); }
// Or that the call has taken effect, whichever attempt brought that about.
inline bool is_success(uint32_t status) { return status / 100 == 2 || status == 303; }

std::string to_string(CallId id);  // Such as "3.17".
Result<CallId> parse_call_id(std::string_view text);

enum class CallError : uint8_t {
  // Nothing was sent for this request.
  invalid,
  not_sent,
  duplicate,
  key_reused,
  already_made,
  already_made_as_5xx,
  // The call is in doubt, if it is a payment.
  in_doubt,
  too_large,
};
Bytes error_response(CallError error, std::string_view why);
Bytes gone_response(uint32_t status, std::string_view why);  // With the service's own status.

}  // namespace keel
