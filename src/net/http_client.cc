#include "net/http_client.h"

#include <boost/asio/io_context.hpp>
#include <unordered_map>

#include "net/http_pool.h"

namespace keel {

struct HttpClient::State {
  Executor executor;
  Tls tls;
  HttpClientOptions options;
  std::map<Address, HttpPool> pools;
  std::unordered_map<CallId, HttpPool*> calls;
  CallId last_call = 0;

  HttpPool& pool(const Address& to) {
    return pools.try_emplace(to, executor, tls, to, options).first->second;
  }
};

HttpClient::HttpClient(const Executor& executor, const Tls& tls, HttpClientOptions options)
    : state_(new State{executor, tls, std::move(options)}) {}

HttpClient::~HttpClient() = default;

HttpClient::CallId HttpClient::send(const Address& to, HttpCall call, Callback<HttpResponse> done) {
  const CallId id = ++state_->last_call;
  HttpPool& pool = state_->pool(to);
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
