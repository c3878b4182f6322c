#include "net/http2_session.h"

#include <algorithm>
#include <boost/asio/dispatch.hpp>
#include <charconv>

namespace keel {
namespace {

constexpr size_t kHandledPerTurn = 1 * MiB;  // Of bodies, before other connections get theirs.
constexpr Duration kBeat = 100ms;
constexpr size_t kMaxHead = 16 * KiB;
constexpr size_t kAroundField = 4;  // What HTTP/1.1 would add to it.
constexpr size_t kUsualFields = 8;
constexpr std::string_view kLineEnd = "\r\n";

// `lines` is a status line and fields, as in HttpResponse::head.
void add_fields_of(std::string& text, Http2Head& head) {
  // HTTP/1.1's clients put up with a control character, and those of HTTP/2 drop the response.
  std::ranges::replace_if(
      text, [](unsigned char c) { return (c < ' ' && c != '\t' && c != '\r' && c != '\n') || c == 0x7f; },
      ' ');
  std::string_view lines = text;
  lines.remove_prefix(lines.find(kLineEnd) + kLineEnd.size());
  while (!lines.empty()) {
    const std::string_view line = lines.substr(0, lines.find(kLineEnd));
    lines.remove_prefix(line.size() + kLineEnd.size());
    const size_t colon = line.find(':');
    head.emplace_back(line.substr(0, colon), without_blanks(line.substr(colon + 1)));
  }
}

HttpFieldList as_in_http1(HttpFieldList fields, std::string authority) {
  if (!authority.empty()) {
    std::erase_if(fields, [](const auto& field) { return field.first == "host"; });
    fields.emplace(fields.begin(), "host", std::move(authority));
  }
  for (auto& [name, value] : fields) name = capitalized(std::move(name));
  return fields;
}

std::string name_of(const HttpCaller& caller) {
  if (caller.stranger) return caller.stranger->address;
  return caller.identity
             ? fmt::format("{} {}", static_cast<int>(caller.identity->role), caller.identity->name)
             : "";
}

}  // namespace

std::shared_ptr<void> StallWatch::use() {
  if (auto user = users_.lock()) return user;
  auto first = std::make_shared<char>();
  users_ = first;
  last_beat_ = steady_now();
  beat();
  return first;
}

void StallWatch::beat() {
  beat_before_ = std::exchange(last_beat_, steady_now());
  if (!users_.expired()) timer_.after(kBeat, [this] { beat(); });
}

Http2Session::Http2Session(TlsStream& stream, const HttpServerOptions& options, Http2Commons& commons,
                           HttpCaller caller, std::shared_ptr<CallerLine> line, std::function<void()> close)
    : executor_(stream.socket().executor()),
      descriptor_(stream.socket().descriptor()),
      options_(options),
      commons_(commons),
      stall_watch_(commons.stalls.use()),
      caller_(std::move(caller)),
      line_(std::move(line)),
      close_(std::move(close)),
      share_(commons.budget->share_of(name_of(caller_))),
      credit_(commons.budget->credit()),
      link_(stream, Http2Link::End::server, *this, credit_),
      active_at_(steady_now()) {}

Http2Session::~Http2Session() {
  link_.say_goodbye();
  commons_.budget->remove(share_, streams_.size());
}

std::optional<Time> Http2Session::idle_since() const {
  Time latest = active_at_;
  for (const auto& [id, stream] : streams_) {
    if (stream.phase == Phase::handling && !stream.is_closed) return std::nullopt;
    latest = std::max(latest, stream.active_at);
  }
  return latest;
}

void Http2Session::drop_streams_idle_since(Time limit) {
  for (const auto& [id, stream] : streams_) {
    if (stream.phase != Phase::handling && stream.active_at < limit) link_.reset(id, Http2Code::cancel);
  }
}

Http2Session::Stream* Http2Session::find(Http2Id id) {
  const auto found = streams_.find(id);
  return found != streams_.end() ? &found->second : nullptr;
}

Http2Session::Stream* Http2Session::find(Http2Id id, Phase phase) {
  Stream* const stream = find(id);
  return stream != nullptr && stream->phase == phase ? stream : nullptr;
}

void Http2Session::forget(Http2Id id) {
  commons_.budget->remove(share_, streams_.erase(id));
  active_at_ = steady_now();
}

void Http2Session::on_field(Http2Id id, std::string_view name, std::string_view value) {
  const auto [place, is_new] = streams_.try_emplace(id, options_, link_.heard_at());
  if (is_new) commons_.budget->add(share_);
  Stream& stream = place->second;
  if (stream.phase != Phase::head) return;  // Trailers are dropped.
  // The library bounds one field at 64 KiB, which is what an operator's query gets.
  if (name != ":path" || !caller_.may_change_cluster())
    stream.head_bytes += name.size() + value.size() + kAroundField;
  if (stream.head_bytes > kMaxHead) return;
  if (name == ":method") stream.method = value;
  if (name == ":path") stream.target = value;
  if (name == ":authority") stream.authority = value;
  if (name.starts_with(':')) return;
  // HTTP/2 splits the cookies, and has them joined again for HTTP/1.1 (RFC 9113, section 8.2.3).
  const auto cookie = name == "cookie"
                          ? std::ranges::find(stream.fields, name, &HttpFieldList::value_type::first)
                          : stream.fields.end();
  if (cookie != stream.fields.end()) return void(cookie->second.append("; ").append(value));
  stream.fields.reserve(kUsualFields);
  stream.fields.emplace_back(name, value);
}

void Http2Session::on_head(Http2Id id, bool is_last) {
  Stream* const stream = find(id, Phase::head);
  if (stream == nullptr) return;
  stream->phase = Phase::body;
  // A connection that holds nothing else is served, as it would be in HTTP/1.1.
  using enum StreamBudget::Room;
  const StreamBudget::Room room = streams_.size() > 1 ? commons_.budget->room_for(share_) : free;
  if (room == none || is_ending_ || streams_.size() > 2 * StreamBudget::kMostCredit) {
    stream->phase = Phase::sending;
    return link_.reset(id, Http2Code::refused);
  }
  HttpIntake::Verdict refusal = take_head(id, *stream, !is_last, room == free);
  if (!refusal) return;
  answer(id, *stream, stream->intake.answer_to(*refusal));
  stream->intake = HttpIntake(options_);
}

HttpIntake::Verdict Http2Session::take_head(Http2Id id, Stream& stream, bool has_body, bool has_room) {
  if (stream.head_bytes > kMaxHead)
    return HttpRefusal{431, "too_large", fmt::format("HTTP headers may hold {} bytes at most", kMaxHead)};
  const auto field = [&](std::string_view name) {
    const auto found = std::ranges::find(stream.fields, name, &HttpFieldList::value_type::first);
    return found != stream.fields.end() ? &found->second : nullptr;
  };
  uint64_t length = 0;
  const std::string* const declared = field("content-length");
  if (declared != nullptr) std::from_chars(declared->data(), declared->data() + declared->size(), length);
  stream.declares_length = declared != nullptr || !has_body;
  const bool awaits_invitation = has_body && field("expect") != nullptr;
  HttpRequest head{.method = stream.method};
  if (caller_.stranger) {
    head.fields = as_in_http1(std::move(stream.fields), std::move(stream.authority));
  } else {
    head.headers = joined(std::move(stream.fields));
  }
  if (auto refusal = stream.intake.take_head(caller_, std::move(head), stream.target, length)) return refusal;
  if (!has_room)
    return HttpRefusal{429, "busy", "this host has too many open requests of this caller; try again"};
  stream.body.reserve(length);
  if (awaits_invitation) link_.inform(id, {{":status", "100"}});
  return std::nullopt;
}

void Http2Session::on_data(Http2Id id, std::string_view piece) {
  Stream* const stream = find(id, Phase::body);
  if (stream == nullptr) return;
  stream->active_at = link_.heard_at();
  const auto refusal = stream->intake.check_size(stream->body.size() + piece.size());
  if (!refusal) return void(stream->body += piece);
  std::string().swap(stream->body);
  answer(id, *stream, stream->intake.answer_to(*refusal));
}

void Http2Session::on_end(Http2Id id) {
  Stream* const stream = find(id, Phase::body);
  if (stream == nullptr) return;
  stream->phase = Phase::whole;
  whole_.push_back(id);
}

// A reset stream keeps its credit while the handler works, or resets would buy work without limit. A source
// may wait for ever, and is told by being destroyed.
void Http2Session::on_close(Http2Id id, Http2Code) {
  Stream* const stream = find(id, Phase::handling);
  if (stream == nullptr || !stream->signs) return forget(id);
  stream->is_closed = true;
  stream->signs->is_reset = true;
}

void Http2Session::on_sent(Http2Id id, bool wants_piece) {
  Stream* const stream = find(id, Phase::sending);
  if (stream == nullptr) return;
  stream->active_at = steady_now();
  if (wants_piece) run_soon(executor_, lifetime_.guard([this, id] { ask_for_piece(id); }));
}

void Http2Session::settle() {
  raise_credit();
  if (!is_behind_ && !whole_.empty()) handle_some();
}

// Uploads that take turns on the connection all end together.
void Http2Session::handle_some() {
  is_behind_ = true;
  auto step = lifetime_.guard([this](size_t& bytes, bool& goes_on) {
    if (whole_.empty()) {
      is_behind_ = false;
      arrived_after_.reset();
    } else if (bytes >= kHandledPerTurn) {
      earliest_arrival();
      run_soon(executor_, lifetime_.guard([this] { handle_some(); }));
    } else {
      const Http2Id id = whole_.front();
      whole_.pop_front();
      if (const Stream* const stream = find(id)) bytes += stream->body.size();
      goes_on = true;
      handle(id);
    }
  });
  size_t bytes = 0;
  for (bool goes_on = true; std::exchange(goes_on, false);) step(bytes, goes_on);
}

void Http2Session::on_broken(const Error&) { std::function<void()>{close_}(); }

void Http2Session::raise_credit() {
  if (const uint32_t credit = commons_.budget->credit(); credit > credit_)
    link_.limit_streams(credit_ = credit);
}

// A callback for any thread. Its first call reaches `take`, and no call at all resets the stream.
template <class T, class Take>
std::function<void(T)> Http2Session::reply_to(Http2Id id, Take take) {
  std::shared_ptr<UnlessAnswered> watch(
      new UnlessAnswered{executor_, lifetime_.guard([this, id] { give_up(id); })});
  return [watch = std::move(watch), take = lifetime_.guard(std::move(take))](T answer) {
    if (watch->answered.exchange(true)) return;
    boost::asio::dispatch(watch->executor,
                          [take = take, answer = std::move(answer)]() mutable { take(std::move(answer)); });
  };
}

void Http2Session::handle(Http2Id id) {
  Stream* const stream = find(id, Phase::whole);
  if (stream == nullptr) return;
  HttpIntake& intake = stream->intake;
  if (const auto refusal = intake.admit()) return answer(id, *stream, intake.answer_to(*refusal));
  const bool is_in_place = intake.is_handled_in_place();
  HttpRequest request = intake.finish(std::move(stream->body), executor_);
  if (caller_.stranger && !stream->declares_length)
    request.fields.emplace_back("Content-Length", std::to_string(request.body.size()));
  if (!is_in_place) {
    const Time arrived = earliest_arrival();
    request.unread_for = steady_now() - arrived;
  }

  const auto signs = stream->signs = std::make_shared<Signs>();
  signs->line = line_;
  request.caller_has_left = [signs] { return signs->has_left(); };
  if (caller_.stranger) {
    request.cut_off = [executor = executor_, cut = lifetime_.guard([this, id] { cut_off(id); })] {
      run_soon(executor, cut);
    };
  }
  if (!is_in_place) {
    request.watch_caller = [executor = executor_, watch = lifetime_.guard([this, id] { watch_caller(id); })] {
      run_soon(executor, watch);
    };
    if (request.method != "GET" && caller_.may_change_cluster())
      request.caller_is_heard = [signs] { return signs->is_heard || signs->has_left(); };
  }
  stream->phase = Phase::handling;
  intake.hand_over(std::move(request), reply_to<HttpResponse>(id, [this, id](HttpResponse response) {
                     if (Stream* const open = take_back(id)) answer(id, *open, std::move(response));
                   }));
}

Time Http2Session::earliest_arrival() {
  if (!arrived_after_) {
    const Time awake_at = commons_.stalls.awake_at();
    // The kernel need not be asked about a connection that has been read to its end since then.
    arrived_after_ = link_.drained_at() >= awake_at
                         ? link_.drained_at()
                         : std::min(steady_now() - since_last_arrival(descriptor_), awake_at);
  }
  return *arrived_after_;
}

// The answer to a PING comes after any reset that the caller had sent by then.
void Http2Session::watch_caller(Http2Id id) {
  Stream* const stream = find(id, Phase::handling);
  if (stream == nullptr || !stream->signs || std::exchange(stream->watches_caller, true)) return;
  ++watchers_;
  line_->watch(Watch::closely);
  link_.ping([signs = stream->signs] { signs->is_heard = true; });
}

// From the handler or the source. Null if the client has reset it meanwhile.
Http2Session::Stream* Http2Session::take_back(Http2Id id) {
  Stream* const stream = find(id, Phase::handling);
  if (stream == nullptr) return nullptr;
  if (std::exchange(stream->watches_caller, false) && --watchers_ == 0) line_->watch(Watch::loosely);
  if (stream->is_closed) {
    forget(id);
    return nullptr;
  }
  stream->signs.reset();
  stream->phase = Phase::sending;
  stream->active_at = steady_now();
  return stream;
}

void Http2Session::give_up(Http2Id id) {
  if (take_back(id) != nullptr) link_.reset(id, Http2Code::internal);
}

// The reset may never leave, so nothing waits for that.
void Http2Session::cut_off(Http2Id id) {
  Stream* const stream = find(id, Phase::sending);
  if (stream == nullptr) return;
  stream->intake = HttpIntake(options_);
  link_.reset(id, Http2Code::cancel);
}

void Http2Session::answer(Http2Id id, Stream& stream, HttpResponse response) {
  stream.phase = Phase::sending;
  if (response.is_last && !std::exchange(is_ending_, true)) link_.take_no_more();
  const std::string status = std::to_string(response.status);
  const std::string length = std::to_string(response.body.size());
  Http2Head head;
  head.reserve(response.headers.size() + 8);
  head.emplace_back(":status", status);
  if (!response.head.empty()) {
    add_fields_of(response.head, head);
  } else {
    for (auto& [name, value] : response.headers) {
      make_printable(value);
      head.emplace_back(name, value);
    }
    if (response.stream || !response.body.empty()) head.emplace_back("content-type", response.content_type);
    if (!response.stream && response.status != 204) head.emplace_back("content-length", length);
  }
  if (stream.method == "HEAD" || response.status == 204) return link_.respond(id, head, {});
  if (!response.stream) return link_.respond(id, head, Bytes(std::move(response.body)));
  stream.source = std::move(response.stream);
  link_.respond(id, head, {}, Http2Link::Body::in_pieces);
  run_soon(executor_, lifetime_.guard([this, id] { ask_for_piece(id); }));
}

void Http2Session::ask_for_piece(Http2Id id) {
  Stream* const stream = find(id, Phase::sending);
  if (stream == nullptr) return;
  stream->phase = Phase::handling;
  // The source must outlive its own call, even if that ends the session.
  HttpBodySource source = std::exchange(stream->source, {});
  auto keep = lifetime_.guard([this, id, &source] {
    if (Stream* const open = find(id)) open->source = std::move(source);
  });
  source(reply_to<Result<std::string>>(id, [this, id](Result<std::string> piece) {
    if (!piece) return give_up(id);
    if (take_back(id) != nullptr) link_.send_piece(id, Bytes(std::move(*piece)));
  }));
  keep();
}

}  // namespace keel
