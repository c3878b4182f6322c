#include "outlet/https_service.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>

#include "config/files.h"
#include "protocol/calls/call_text.h"
#include "protocol/limits.h"

namespace keel {
namespace {

// A response could have a shorter text by chance, and would be spoilt.
constexpr size_t kShortestCredential = 8;

}  // namespace

Result<HttpsService> HttpsService::load(const HttpOutletConfig& config) {
  const Result<Tls> tls =
      Tls::for_service({config.ca.value_or(""), config.certificate.value_or(""), config.key.value_or("")});
  if (!tls) return pass_on(tls);
  HttpsService service{config, *tls};
  for (const auto& [name, given, file] : config.headers) {
    const Result<std::string> text = file ? read_file(*file, limits::kCallHead) : given;
    if (!text) return pass_on(text);
    const CallField field{name, boost::trim_copy(std::string(as_typed(*text)))};
    if (file && (field.value.empty() || !is_field_value(field.value)))
      return fail(Errc::invalid, "{} must have the value of {}, on one line", file->native(), name);
    service.fields.push_back(field);
    // A service that quotes a token may leave out the scheme before it.
    const std::string last_word = field.value.substr(field.value.rfind(' ') + 1);
    const std::string& secret = last_word.size() >= kShortestCredential ? last_word : field.value;
    if ((file || field.is("Authorization")) && secret.size() >= kShortestCredential)
      service.credentials.push_back(secret);
  }
  return service;
}

std::string HttpsService::head_of(const CallRequest& request) const {
  const std::string target = config.path + request.target;
  std::string head = fmt::format("{} {}{} HTTP/1.1\r\nHost: {}\r\n", request.method,
                                 target.starts_with('/') ? "" : "/", target, config.authority);
  const auto add = [&](const CallField& field) {
    head.append(field.name).append(": ").append(field.value).append("\r\n");
  };
  std::ranges::for_each(fields, add);
  for (const CallField& field : request.fields) {
    if (std::ranges::none_of(fields, [&](const CallField& own) { return own.is(field.name); })) add(field);
  }
  if (!request.body.empty() || !request.only_reads())
    add({"Content-Length", std::to_string(request.body.size())});
  return head += "\r\n";
}

void HttpsService::hide_credentials(std::string& response) const {
  for (const std::string& secret : credentials) {
    for (size_t at = response.find(secret); at != std::string::npos;
         at = response.find(secret, at + secret.size()))
      response.replace(at, secret.size(), secret.size(), '*');
  }
}

}  // namespace keel
