// Which of a request's headers say who sent it.
#pragma once

#include "gateway/messages.h"
#include "protocol/wire/key_binding.h"

namespace keel::gateway {

struct Caller {
  std::vector<KeyBinding::Header> headers;
  std::string credentials;  // The same in all of its requests.
};

// With the key in it, a kept hash does not show that two requests had one credential. It is never 0.
uint64_t short_hash(std::string_view key, std::string_view text);

Caller caller_of(const HttpRequest& request, const Terms& terms, const std::string& key);

}  // namespace keel::gateway
