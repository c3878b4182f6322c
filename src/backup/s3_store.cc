// An S3 bucket, by path-style URLs. libcurl signs the requests.
#include <curl/curl.h>
#include <openssl/evp.h>

#include <atomic>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <mutex>
#include <pugixml.hpp>
#include <thread>

#include "backup/object.h"
#include "backup/object_store.h"

namespace keel::backup {
namespace {

constexpr long kConnectSeconds = 3;
constexpr long kSilentSeconds = 15;
constexpr size_t kMostListed = 1000;
constexpr Duration kFirstPause = 100ms;  // Before a repeat. Each further one is twice as long.

using Handle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;
using Query = std::map<std::string, std::string>;

struct Request {
  const char* method = "GET";
  std::string key;  // Empty for the bucket itself.
  Query query;
  std::optional<std::string_view> body;
};

// Debian 12's libcurl signs a query as it is given, so it must be in canonical form: sorted, and escaped.
std::string text_of(const Query& query) {
  std::string text;
  for (const auto& [name, value] : query) {
    text += (text.empty() ? '?' : '&') + name + '=';
    text += boost::urls::encode(value, boost::urls::unreserved_chars);
  }
  return text;
}

std::vector<unsigned char> digest_of(std::string_view bytes, const EVP_MD* kind) {
  std::vector<unsigned char> digest(EVP_MD_get_size(kind));
  EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, kind, nullptr);
  return digest;
}

std::string in_base64(const std::vector<unsigned char>& digest) {
  std::array<unsigned char, size_t{2} * EVP_MAX_MD_SIZE> text{};
  return {text.begin(),
          text.begin() + EVP_EncodeBlock(text.data(), digest.data(), static_cast<int>(digest.size()))};
}

std::vector<std::string> headers_for(const Request& request, const Credentials& credentials) {
  const std::vector<unsigned char> hash = digest_of(request.body.value_or(""), EVP_sha256());
  std::vector<std::string> headers{fmt::format("x-amz-content-sha256: {:02x}", fmt::join(hash, ""))};
  if (!credentials.session_token.empty())
    headers.push_back("x-amz-security-token: " + credentials.session_token);
  if (!request.body) return headers;
  // A bucket with object lock takes nothing without a checksum, and many servers want MD5 for a removal.
  headers.push_back(request.key.empty() ? "content-md5: " + in_base64(digest_of(*request.body, EVP_md5()))
                                        : "x-amz-checksum-sha256: " + in_base64(hash));
  headers.emplace_back("content-type: application/octet-stream");
  return headers;
}

size_t take_body(const char* bytes, size_t /*one*/, size_t size, std::string* body) {
  if (body->size() + size > kLargestObject) return 0;
  body->append(bytes, size);
  return size;
}

int is_abandoned(const std::atomic<bool>* abandoned, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return *abandoned ? 1 : 0;
}

class S3Store final : public ObjectStore {
 public:
  S3Store(Location location, Bucket bucket, int repeats)
      : location_(std::move(location)), bucket_(std::move(bucket)), repeats_(repeats) {}

  Result<> put(const std::string& folder, const std::string& name, std::string_view bytes) override {
    return call({.method = "PUT", .key = key_of(folder, name), .body = bytes}).map([](const auto&) {});
  }

  Result<std::string> get(const std::string& folder, const std::string& name) override {
    return call({.key = key_of(folder, name)});
  }

  Result<Removal> remove(const std::string& folder, std::span<const std::string> names) override {
    // No name has a character that XML would need escaped.
    std::string body = "<Delete>";
    for (const std::string& name : names) body += "<Object><Key>" + key_of(folder, name) + "</Key></Object>";
    body += "</Delete>";
    const Result<std::string> answer = call({.method = "POST", .query = {{"delete", ""}}, .body = body});
    if (!answer) return pass_on(answer);
    pugi::xml_document document;
    document.load_buffer(answer->data(), answer->size());
    if (!document.child("DeleteResult")) return is_no_bucket();
    const pugi::xml_node error = document.select_node("//Error").node();
    if (!error) return document.select_node("//DeleteMarker[.='true']") ? Removal::hidden : Removal::gone;
    return fail(Errc::forbidden, "{} did not remove {:.300}: {:.64}", bucket_.url,
                std::string_view(error.child_value("Key")), std::string_view(error.child_value("Code")));
  }

  Result<Listing> list(const std::string& folder, const std::string& after, size_t most) override {
    const std::string prefix = key_of(folder, "");
    Query query{{"prefix", prefix}, {"max-keys", std::to_string(std::min(most, kMostListed))}};
    if (!after.empty()) query["start-after"] = prefix + after;
    Listing listing;
    // A page may be short or even empty, as where many objects have been deleted.
    const auto take = [&](const pugi::xml_node& page, bool more) {
      listing.more = more;
      for (const pugi::xml_node& entry : page.children("Contents")) {
        if (const std::string key = entry.child_value("Key"); key.starts_with(prefix))
          listing.entries.push_back({key.substr(prefix.size()), entry.child("Size").text().as_ullong()});
      }
      return listing.entries.size() < most;
    };
    return each_page(std::move(query), take).map([&] {
      listing.more = listing.more || listing.entries.size() > most;
      listing.entries.resize(std::min(most, listing.entries.size()));
      return std::move(listing);
    });
  }

  Result<bool> has(const std::string& folder, const std::set<std::string>& names) override {
    constexpr size_t kNeighbours = 4;  // So one listing mostly shows an object and its parent.
    Listing near;
    const auto shows = [&](const std::string& name) {
      return std::ranges::count(near.entries, name, &Listing::Entry::name) > 0;
    };
    for (const std::string& name : names) {
      if (shows(name)) continue;
      Result<Listing> listed = list(folder, name.substr(0, name.size() - 1), kNeighbours);
      if (!listed) return pass_on(listed);
      near = std::move(*listed);
      if (!shows(name)) return false;
    }
    return true;
  }

  Result<std::vector<std::string>> folders(const std::string& prefix) override {
    std::vector<std::string> names;
    const auto take = [&](const pugi::xml_node& page, bool /*more*/) {
      for (const pugi::xml_node& entry : page.children("CommonPrefixes")) {
        std::string_view name = entry.child_value("Prefix");
        if (name.ends_with('/')) name.remove_suffix(1);
        if (name.starts_with(bucket_.prefix)) names.emplace_back(name.substr(bucket_.prefix.size()));
      }
      return true;
    };
    return each_page({{"prefix", bucket_.prefix + prefix}, {"delimiter", "/"}}, take).map([&] {
      return names;
    });
  }

  void abandon() override { abandoned_ = true; }

 private:
  std::string key_of(const std::string& folder, const std::string& name) const {
    return bucket_.prefix + folder + '/' + name;
  }

  tl::unexpected<Error> is_no_bucket() const {
    return fail(Errc::io, "{} does not answer as an S3 bucket does", bucket_.url);
  }

  // `take` says whether it wants another.
  Result<> each_page(Query query, const std::function<bool(const pugi::xml_node&, bool more)>& take) {
    query["list-type"] = "2";
    while (true) {
      const Result<std::string> text = call({.query = query});
      if (!text) return pass_on(text);
      pugi::xml_document document;
      const bool parsed = document.load_buffer(text->data(), text->size());
      const pugi::xml_node page = document.child("ListBucketResult");
      const bool more = page.child("IsTruncated").text().as_bool();
      const std::string token = page.child_value("NextContinuationToken");
      if (!parsed || !page || (more && token == std::exchange(query["continuation-token"], token)))
        return is_no_bucket();
      if (!take(page, more) || !more) return {};
    }
  }

  // Each handle keeps its connection.
  Handle take_handle() {
    const std::lock_guard lock(mutex_);
    if (spare_.empty()) return {curl_easy_init(), curl_easy_cleanup};
    Handle handle = std::move(spare_.back());
    spare_.pop_back();
    return handle;
  }

  // Every request here is safe to repeat.
  Result<std::string> call(const Request& request) {
    for (int repeated = 0;; ++repeated) {
      Result<std::string> body = call_once(request);
      if (body || body.error().code != Errc::unavailable || repeated == repeats_ || abandoned_) return body;
      std::this_thread::sleep_for(kFirstPause * (1 << repeated));
    }
  }

  Result<std::string> call_once(const Request& request) {
    // Read each time, so that they can be replaced while a host runs.
    const Result<Credentials> credentials = Credentials::read(*location_.credentials);
    if (!credentials) return pass_on(credentials);
    Handle handle = take_handle();
    KEEL_ASSERT(handle);
    Result<std::string> body = perform(handle.get(), request, *credentials);
    curl_easy_reset(handle.get());
    const std::lock_guard lock(mutex_);
    spare_.push_back(std::move(handle));
    return body;
  }

  Result<std::string> perform(CURL* curl, const Request& request, const Credentials& credentials) {
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr, curl_slist_free_all);
    for (const std::string& header : headers_for(request, credentials))
      headers.reset(curl_slist_append(headers.release(), header.c_str()));
    std::string body;
    std::array<char, CURL_ERROR_SIZE> why{};
    const auto set = [curl](CURLoption option, auto value) { curl_easy_setopt(curl, option, value); };
    set(CURLOPT_URL,
        (bucket_.url + (request.key.empty() ? "" : '/' + request.key) + text_of(request.query)).c_str());
    set(CURLOPT_CUSTOMREQUEST, request.method);
    set(CURLOPT_HTTPHEADER, headers.get());
    set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", location_.region).c_str());
    set(CURLOPT_USERNAME, credentials.access_key_id.c_str());
    set(CURLOPT_PASSWORD, credentials.secret_access_key.c_str());
    if (request.body) {
      set(CURLOPT_POSTFIELDSIZE_LARGE, curl_off_t{std::ssize(*request.body)});
      set(CURLOPT_POSTFIELDS, request.body->empty() ? "" : request.body->data());
    }
    if (location_.ca) {
      set(CURLOPT_CAINFO, location_.ca->c_str());
      set(CURLOPT_CAPATH, nullptr);
    }
    set(CURLOPT_PROXY, "");
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_CONNECTTIMEOUT, kConnectSeconds);
    set(CURLOPT_LOW_SPEED_LIMIT, 1L);
    set(CURLOPT_LOW_SPEED_TIME, kSilentSeconds);
    set(CURLOPT_NOPROGRESS, 0L);
    set(CURLOPT_XFERINFOFUNCTION, is_abandoned);
    set(CURLOPT_XFERINFODATA, &abandoned_);
    set(CURLOPT_WRITEFUNCTION, take_body);
    set(CURLOPT_WRITEDATA, &body);
    set(CURLOPT_ERRORBUFFER, why.data());
    if (const CURLcode code = curl_easy_perform(curl); code != CURLE_OK) {
      return fail(Errc::unavailable, "no answer from {}: {}", bucket_.url,
                  why[0] != 0 ? why.data() : curl_easy_strerror(code));
    }
    long status = 0;
    curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &status);
    // An error that comes after the headers have left has the status 200. No object begins as XML does.
    pugi::xml_document document;
    if (const size_t first = body.find_first_not_of(" \t\r\n"); first < body.size() && body[first] == '<')
      document.load_buffer(body.data(), body.size());
    const pugi::xml_node error = document.child("Error");
    if (status / 100 != 2 || error) return refusal(request, status, error);
    return body;
  }

  tl::unexpected<Error> refusal(const Request& request, long status, const pugi::xml_node& error) const {
    const std::string_view name = error.child_value("Code");
    const bool may_pass = status / 100 == 2 || status == 408 || status == 429 || status >= 500 ||
                          name == "RequestTimeout" || name == "OperationAborted";
    const Errc code = name == "NoSuchKey" ? Errc::not_found
                      : status == 403     ? Errc::forbidden
                      : may_pass          ? Errc::unavailable
                                          : Errc::io;
    return fail(code, "{} answered a {} with {} {:.64}: {:.200}", bucket_.url, request.method, status, name,
                std::string_view(error.child_value("Message")));
  }

  const Location location_;
  const Bucket bucket_;
  const int repeats_;
  std::atomic<bool> abandoned_ = false;
  std::mutex mutex_;
  std::vector<Handle> spare_;
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> open_bucket(const Location& location, int repeats) {
  const Result<Bucket> bucket = Bucket::parse(location.store);
  if (!bucket) return reword(bucket.error(), "the store {}", bucket.error().message);
  if (!location.credentials) return fail(Errc::invalid, "a bucket needs a file of credentials");
  static const CURLcode started = curl_global_init(CURL_GLOBAL_DEFAULT);
  KEEL_ASSERT(started == CURLE_OK);
  return std::make_shared<S3Store>(location, *bucket, repeats);
}

}  // namespace keel::backup
