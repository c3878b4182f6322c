// Reads a service's response to one call, and writes it anew for the program: whole, with a length, and with
// nothing about the connection.
#pragma once

#include "base/result.h"
#include "protocol/wire/calls.h"

namespace keel {

class ResponseReader {
 public:
  // With `unpacks`, no body passes that is compressed, since nobody could find a credential in it.
  explicit ResponseReader(bool head_only, bool unpacks = false);
  ~ResponseReader();

  // Each gives a pending attempt until the response is whole, too large or broken.
  // A broken one keeps its status, which may show that the call ran.
  Attempt add(std::string_view bytes);
  // No more will come. Only an end that the service has announced can be that of a body.
  Attempt end(bool announced);
  bool keeps_connection() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace keel
