// The text of calls: a guest's request, which is not trusted, and the responses that Keel gives by itself.
#pragma once

#include "base/result.h"
#include "protocol/ports/call_outlet.h"

namespace keel {

bool is_field_name(std::string_view name);
bool is_field_value(std::string_view value);
// Whether it is about one connection or the framing, and so is for whoever writes a message to choose.
bool is_hop_field(const CallField& field);
// Whether a program could take it for one that only Keel sets.
bool is_keels_field(std::string_view name);

// Of GuestCall::request. It drops the hop's fields, and refuses a target that could leave the outlet's path.
Result<CallRequest> parse_call(std::string_view text);
// The program's own key, or an empty text. `key_header` is the outlet's, if it has one.
Result<std::string> key_in(const CallRequest& request, const std::string& key_header);
void put_key(CallRequest& request, const std::string& key_header, const std::string& key);
// Of all but the fields, which call_print.h compares.
uint64_t digest_of(const std::string& outlet, const CallRequest& request);

// Whether a response with this status shows that its own attempt had no effect.
inline bool is_refusal(uint32_t status) { return status / 100 == 4 || status == 307 || status == 308; }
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
  // The call is in doubt, unless it only reads.
  in_doubt,
  too_large,
};
Bytes error_response(CallError error, std::string_view why);

}  // namespace keel
