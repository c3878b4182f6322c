#include "backup/location.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/url/parse.hpp>
#include <cstring>
#include <fstream>
#include <map>

#include "protocol/limits.h"

namespace keel::backup {

Result<Bucket> Bucket::parse(std::string_view text) {
  const auto malformed =
      fail(Errc::invalid, "must be a folder, or https://HOST/BUCKET, perhaps with a port and a /PREFIX");
  if (text.ends_with('/')) text.remove_suffix(1);
  const auto url = boost::urls::parse_uri(text);
  if (!url || (url->scheme() != "https" && url->scheme() != "http") || url->encoded_host().empty() ||
      url->has_userinfo() || url->has_query() || url->has_fragment() || url->encoded_segments().empty())
    return malformed;
  Bucket bucket;
  for (const auto encoded : url->encoded_segments()) {
    const std::string segment(encoded);
    if (!limits::valid_name(segment)) return malformed;
    if (bucket.url.empty()) {
      bucket.url = std::string(url->encoded_origin()) + '/' + segment;
    } else {
      bucket.prefix += segment + '/';
    }
  }
  return bucket;
}

Result<Credentials> Credentials::read(const std::filesystem::path& file) {
  std::ifstream lines(file);
  if (!lines) return fail(Errc::invalid, "cannot read {}: {}", file.string(), std::strerror(errno));
  Credentials found;
  const std::map<std::string, std::string*> fields{{"aws_access_key_id", &found.access_key_id},
                                                   {"aws_secret_access_key", &found.secret_access_key},
                                                   {"aws_session_token", &found.session_token}};
  const auto bare = [](const std::string& text) {
    return boost::trim_copy_if(text, boost::is_any_of(" \t\r\"'\xEF\xBB\xBF"));
  };
  for (std::string line; std::getline(lines, line);) {
    line.resize(std::min({line.size(), line.find(" #"), line.find(" ;")}));
    const size_t equals = line.find('=');
    const auto field = fields.find(boost::to_lower_copy(bare(line.substr(0, equals))));
    if (equals == std::string::npos || field == fields.end()) continue;
    if (!field->second->empty()) return fail(Errc::invalid, "{} has {} twice", file.string(), field->first);
    *field->second = bare(line.substr(equals + 1));
  }
  if (!found.access_key_id.empty() && !found.secret_access_key.empty()) return found;
  return fail(Errc::invalid, "{} must have the lines aws_access_key_id=... and aws_secret_access_key=...",
              file.string());
}

}  // namespace keel::backup
