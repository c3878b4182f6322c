#include "net/http_client.h"

#include <boost/asio/io_context.hpp>
#include <unordered_map>

#include "net/http_pool.h"

namespace keel {
namespace {

// More would hold up the calls behind it.
constexpr size_t kMostSharedBody = MiB;
constexpr size_t kLongestSharedTarget = 8 * KiB;

bool can_share(const HttpCall& call) {
  return !call.on_body && !call.on_new_connection && !call.on_own_connection &&
         call.body.size() <= kMostSharedBody && call.target.size() <= kLongestSharedTarget;
}

}  // namespace

struct HttpClient::State {
  Executor executor;
  Tls tls;
  HttpClientOptions options;
  std::map<Address, HttpPool> pools;
  std::map<Address, HttpPool> unshared_pools;  // With `http2`, for the calls that cannot share.
  std::unordered_map<CallId, HttpPool*> calls;
  CallId last_call = 0;

  HttpPool& pool(const Address& to) {
    return pools.try_emplace(to, executor, tls, to, options).first->second;
  }

  HttpPool& pool_for(const Address& to, const HttpCall& call) {
    if (!options.http2 || can_share(call)) return pool(to);
    HttpClientOptions unshared = options;
    unshared.http2 = false;
    unshared.spare_connections = unshared.least_connections = 0;
    return unshared_pools.try_emplace(to, executor, tls, to, unshared).first->second;
  }
};

HttpClient::HttpClient(const Executor& executor, const Tls& tls, HttpClientOptions options)
    : state_(new State{executor, tls, std::move(options)}) {}

HttpClient::~HttpClient() = default;

HttpClient::CallId HttpClient::send(const Address& to, HttpCall call, Callback<HttpResponse> done) {
  const CallId id = ++state_->last_call;
  HttpPool& pool = state_->pool_for(to, call);
  state_->calls[id] = &pool;
  pool.send(id, std::move(call), [this, id, done = std::move(done)](Result<HttpResponse> result) {
    state_->calls.erase(id);
    done(std::move(result));
  });
  return id;
}

void HttpClient::cancel(CallId call) {
  if (const auto found = state_->calls.extract(call)) found.mapped()->cancel(call);
}

void HttpClient::warm(const Address& to) { state_->pool(to).warm(); }

std::optional<size_t> HttpClient::credit(const Address& to) { return state_->pool(to).credit(); }

struct BlockingHttpClient::State {
  State(const Tls& tls, HttpClientOptions options)
      : client(context.get_executor(), tls, std::move(options)) {}

  boost::asio::io_context context{1};
  HttpClient client;
};

BlockingHttpClient::BlockingHttpClient(const Tls& tls, HttpClientOptions options)
    : state_(std::make_unique<State>(tls, std::move(options))) {}

BlockingHttpClient::~BlockingHttpClient() = default;

Result<HttpResponse> BlockingHttpClient::send(const Address& to, HttpCall call) {
  state_->context.restart();
  state_->context.poll();  // Notices connections that were closed since the last call.
  state_->context.restart();
  std::optional<Result<HttpResponse>> result;
  state_->client.send(to, std::move(call), [&](Result<HttpResponse> answer) { result = std::move(answer); });
  while (!result) state_->context.run_one();
  return std::move(*result);
}

}  // namespace keel
