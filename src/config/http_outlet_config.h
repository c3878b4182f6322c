// The outlets for calls, of `kind = "http"` or `"vm"`. docs/guide/calls.md describes each key.
#pragma once

#include "config/toml_reader.h"
#include "protocol/ports/call_outlet.h"

namespace keel {

struct OauthConfig {
  Address address;  // This and the next two are of `token_url`.
  std::string authority;
  std::string target;
  std::string client_id;
  std::optional<std::filesystem::path> secret_file;  // Without it, the outlet's certificate is the proof.
  std::string scope;
};

struct HttpOutletConfig {
  struct Header {
    std::string name;
    std::string value;
    std::optional<std::filesystem::path> file;  // Has the value.
    bool is_public = false;                     // Declared to be no credential.
  };

  Address address;
  std::string authority;  // This and the path are as the URL has them, less a slash at its end.
  std::string path;
  std::optional<std::filesystem::path> ca, certificate, key;
  std::vector<Header> headers;
  std::optional<OauthConfig> oauth;
  CallTerms terms;
  Duration timeout = 60s;
  Duration idle = 1s;
  // It saves a connection and a handshake for each open call, if the service offers it and has keys. It is
  // off since HAProxy ends a cut response's stream as if that were whole. Turn it on where responses have a
  // length, or no such proxy is in the way (journal/decisions/calls/only-proof-says-not-sent.md).
  bool http2 = false;
};

HttpOutletConfig read_http_outlet(const TomlTable& in);
std::string to_toml(const HttpOutletConfig& outlet);  // Without the table's heading.

struct VmOutletConfig {
  std::string vm;
  std::vector<uint32_t> no_effect_statuses;
  std::vector<std::string> repeatable;
};

VmOutletConfig read_vm_outlet(const TomlTable& in);
std::string to_toml(const VmOutletConfig& outlet);  // Likewise.

}  // namespace keel
