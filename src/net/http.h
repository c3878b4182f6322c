// What the HTTP server and client share.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace keel {

class TlsStream;

using HttpFields = std::map<std::string, std::string, std::less<>>;
using HttpFieldList = std::vector<std::pair<std::string, std::string>>;  // As they were sent, in order.

// Gives a body piece by piece. It is called again when the last piece has left, and answers once for each
// call, from any thread: with an empty string at the end, or with an error to cut the connection. It is
// destroyed on the server's thread, at the end or as soon as the client leaves.
using HttpBodySource = std::function<void(Callback<std::string>)>;

struct HttpResponse {
  int status = 200;
  std::string body;
  std::string content_type = "application/json";
  HttpFields headers;     // Names are in lower case.
  HttpBodySource stream;  // For a server: sent in place of `body`.
  // For a server: the status line and all the fields but Connection, in place of those that it would write.
  std::string head;
  bool is_last = false;  // For a server: the connection takes no further request.
  // For a server of HTTP/1.1: it sends nothing, and gives the connection to this, with its socket detached.
  std::function<void(std::unique_ptr<TlsStream>)> take_over;
};

// Percent-encodes one path segment or query value.
std::string url_escape(std::string_view text);
// `text` must come from `url_escape`.
std::string url_unescape(std::string_view text);

}  // namespace keel
