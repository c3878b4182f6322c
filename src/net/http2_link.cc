#include "net/http2_link.h"

#include <nghttp2/nghttp2.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstring>

#include "net/timer.h"

namespace keel {
namespace {

// What one connection may read or write before the others get their turn.
constexpr size_t kBytesPerTurn = 256 * KiB;
constexpr size_t kReadPiece = 16 * KiB;
constexpr size_t kFrameHead = 9;
// The owners take bodies as they come, and bound them. So the windows need only keep a long link full.
constexpr int32_t kStreamWindow = 8 * MiB;
constexpr int32_t kConnectionWindow = 64 * MiB;
// The library ends the connection at a longer field, so a client must refuse such a request by itself. This
// counts 32 bytes for each field, and is well above the server's own limit, for which it gives 431.
constexpr uint32_t kLongestFieldList = 64 * KiB;
// Only a peer that asks and never reads can make so many frames wait.
constexpr size_t kMostUnsentFrames = 16384;

// The frames of the link that this thread is writing. TLS gets them in one piece, and so fills its records.
std::string& gathered() {
  thread_local std::string frames;
  return frames;
}

std::string_view text_of(const uint8_t* data, size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

// The library copies them, and puts the names in lower case.
auto library_fields(const Http2Head& head) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));  // NOLINT(*-const-cast)
  };
  boost::container::small_vector<nghttp2_nv, 16> fields;
  for (const auto& [name, value] : head)
    fields.push_back({bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE});
  return fields;
}

}  // namespace

std::string_view without_blanks(std::string_view value) {
  value.remove_prefix(std::min(value.size(), value.find_first_not_of(" \t")));
  return value.substr(0, value.find_last_not_of(" \t") + 1);
}

void make_printable(std::string& value) {
  std::ranges::replace_if(
      value, [](unsigned char c) { return c < ' ' || c == 0x7f; }, ' ');
}

std::string capitalized(std::string name) {
  for (size_t at = 0; at < name.size(); ++at) {
    if ((at == 0 || name[at - 1] == '-') && name[at] >= 'a' && name[at] <= 'z') name[at] += 'A' - 'a';
  }
  return name;
}

HttpFields joined(HttpFieldList fields) {
  HttpFields all;
  for (auto& field : fields) {
    std::string& value = all[std::move(field.first)];
    value = value.empty() ? std::move(field.second) : fmt::format("{}, {}", value, field.second);
  }
  return all;
}

struct Http2Callbacks {
  static Http2Link& link_of(void* user) { return *static_cast<Http2Link*>(user); }

  static int on_field(nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name, size_t name_size,
                      const uint8_t* value, size_t value_size, uint8_t, void* user) {
    link_of(user).unpacked_ += name_size + value_size;
    link_of(user).owner_.on_field(frame->hd.stream_id, text_of(name, name_size),
                                  without_blanks(text_of(value, value_size)));
    return 0;
  }

  static int on_data(nghttp2_session*, uint8_t, Http2Id id, const uint8_t* data, size_t size, void* user) {
    link_of(user).owner_.on_data(id, text_of(data, size));
    return 0;
  }

  // Only for a frame that is valid, so a message that is shorter than its Content-Length never ends.
  static int on_frame(nghttp2_session*, const nghttp2_frame* frame, void* user) {
    Http2Link& link = link_of(user);
    const nghttp2_frame_hd& head = frame->hd;
    const bool is_part = head.type == NGHTTP2_HEADERS || head.type == NGHTTP2_DATA;
    const bool is_last = is_part && (head.flags & NGHTTP2_FLAG_END_STREAM) != 0;
    const bool is_answer = !is_part && (head.flags & NGHTTP2_FLAG_ACK) != 0;
    if (head.type == NGHTTP2_HEADERS) link.owner_.on_head(head.stream_id, is_last);
    if (is_last) link.owner_.on_end(head.stream_id);
    if (head.type == NGHTTP2_RST_STREAM) link.owner_.on_reset(head.stream_id);
    if (head.type == NGHTTP2_SETTINGS && !is_answer) link.owner_.on_settings();
    if (head.type == NGHTTP2_GOAWAY) link.owner_.on_goaway(Http2Code{frame->goaway.error_code});
    if (head.type == NGHTTP2_PING && is_answer) {
      uint64_t number = 0;
      std::memcpy(&number, frame->ping.opaque_data, sizeof number);
      if (const auto found = link.pings_.find(number); found != link.pings_.end()) {
        const auto waiters = std::move(found->second);
        link.pings_.erase(found);
        for (const auto& answered : waiters) answered();
      }
    }
    return 0;
  }

  static int on_close(nghttp2_session*, Http2Id id, uint32_t code, void* user) {
    link_of(user).outgoing_.erase(id);
    link_of(user).owner_.on_close(id, Http2Code{code});
    return 0;
  }

  static ssize_t measure_data(nghttp2_session*, Http2Id id, uint8_t*, size_t room, uint32_t* flags,
                              nghttp2_data_source*, void* user) {
    const auto& [rest, is_last] = link_of(user).outgoing_.at(id);
    if (rest.empty() && !is_last) return NGHTTP2_ERR_DEFERRED;
    *flags |= NGHTTP2_DATA_FLAG_NO_COPY;
    if (is_last && rest.size() <= room) *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(std::min(room, rest.size()));
  }

  static int send_data(nghttp2_session*, nghttp2_frame* frame, const uint8_t* head, size_t size,
                       nghttp2_data_source*, void* user) {
    auto& [rest, is_last] = link_of(user).outgoing_.at(frame->hd.stream_id);
    gathered().append(text_of(head, kFrameHead)).append(rest.view().substr(0, size));
    rest = size < rest.size() ? rest.slice(size) : Bytes();
    link_of(user).owner_.on_sent(frame->hd.stream_id, rest.empty() && !is_last);
    return gathered().size() < kBytesPerTurn ? 0 : NGHTTP2_ERR_PAUSE;
  }

  static constexpr nghttp2_data_provider kBody{.read_callback = measure_data};

  static nghttp2_session* new_session(Http2Link::End end, Http2Link& link) {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_option* options = nullptr;
    KEEL_ASSERT(nghttp2_session_callbacks_new(&callbacks) == 0 && nghttp2_option_new(&options) == 0);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, on_field);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, on_data);
    nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, on_frame);
    nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, on_close);
    nghttp2_session_callbacks_set_send_data_callback(callbacks, send_data);
    // A firewall may put a control byte in a cookie. A client drops that field, and keeps the response.
    if (end == Http2Link::End::client)
      nghttp2_session_callbacks_set_on_invalid_header_callback(callbacks, [](auto...) { return 0; });
    nghttp2_option_set_no_closed_streams(options, 1);  // They serve only priorities, which are obsolete.
    nghttp2_option_set_no_rfc9113_leading_and_trailing_ws_validation(options, 1);  // HTTP/1.1 allows it.
    // A reset stream keeps its credit here, so a client that cancels many need not lose its connection.
    nghttp2_option_set_stream_reset_rate_limit(options, UINT32_MAX, UINT32_MAX);
    nghttp2_session* session = nullptr;
    const auto make =
        end == Http2Link::End::server ? nghttp2_session_server_new2 : nghttp2_session_client_new2;
    KEEL_ASSERT(make(&session, callbacks, &link, options) == 0);
    nghttp2_option_del(options);
    nghttp2_session_callbacks_del(callbacks);
    return session;
  }
};

Http2Link::Http2Link(TlsStream& stream, End end, Owner& owner, uint32_t stream_limit)
    : stream_(stream),
      owner_(owner),
      executor_(stream.socket().executor()),
      session_(Http2Callbacks::new_session(end, *this), nghttp2_session_del),
      heard_at_(steady_now()),
      drained_at_(kLongAgo) {
  using Setting = nghttp2_settings_entry;
  std::vector settings{Setting{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kStreamWindow}};
  if (end == End::server) {
    settings.push_back({NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, stream_limit});
    settings.push_back({NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, kLongestFieldList});
  } else {
    settings.push_back({NGHTTP2_SETTINGS_ENABLE_PUSH, 0});
  }
  nghttp2_submit_settings(session_.get(), NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session_.get(), NGHTTP2_FLAG_NONE, 0, kConnectionWindow);
  write_soon();
  run_soon(executor_, lifetime_.guard([this] { read(); }));
}

Http2Link::~Http2Link() = default;

Http2Id Http2Link::request(const Http2Head& head, Bytes body) {
  const auto fields = library_fields(head);
  const Http2Id id = nghttp2_submit_request(session_.get(), nullptr, fields.data(), fields.size(),
                                            body.empty() ? nullptr : &Http2Callbacks::kBody, nullptr);
  KEEL_ASSERT(id > 0);
  if (!body.empty()) outgoing_[id] = {std::move(body)};
  write_soon();
  return id;
}

void Http2Link::inform(Http2Id id, const Http2Head& head) {
  const auto fields = library_fields(head);
  nghttp2_submit_headers(session_.get(), NGHTTP2_FLAG_NONE, id, nullptr, fields.data(), fields.size(),
                         nullptr);
  write_soon();
}

void Http2Link::respond(Http2Id id, const Http2Head& head, Bytes body, Body kind) {
  const auto fields = library_fields(head);
  const bool has_body = !body.empty() || kind == Body::in_pieces;
  if (has_body) outgoing_[id] = {std::move(body), kind == Body::whole};
  nghttp2_submit_response(session_.get(), id, fields.data(), fields.size(),
                          has_body ? &Http2Callbacks::kBody : nullptr);
  write_soon();
}

void Http2Link::send_piece(Http2Id id, Bytes piece) {
  const bool is_last = piece.empty();
  outgoing_.at(id) = {std::move(piece), is_last};
  nghttp2_session_resume_data(session_.get(), id);
  write_soon();
}

void Http2Link::reset(Http2Id id, Http2Code code) {
  nghttp2_submit_rst_stream(session_.get(), NGHTTP2_FLAG_NONE, id, static_cast<uint32_t>(code));
  if (const auto unsent = outgoing_.find(id); unsent != outgoing_.end()) unsent->second = {{}, false};
  write_soon();
}

void Http2Link::limit_streams(uint32_t most) {
  const nghttp2_settings_entry setting{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, most};
  nghttp2_submit_settings(session_.get(), NGHTTP2_FLAG_NONE, &setting, 1);
  write_soon();
}

// The library would let a PING overtake frames that wait, so it gets this one only when there are none.
void Http2Link::ping(std::function<void()> answered) {
  unsent_pings_.push_back(std::move(answered));
  write_soon();
}

void Http2Link::take_no_more() {
  nghttp2_submit_goaway(session_.get(), NGHTTP2_FLAG_NONE,
                        nghttp2_session_get_last_proc_stream_id(session_.get()), NGHTTP2_NO_ERROR, nullptr,
                        0);
  write_soon();
}

void Http2Link::say_goodbye() {
  if (is_broken_) return;
  nghttp2_session_terminate_session(session_.get(), NGHTTP2_NO_ERROR);
  std::ignore = write_some();
}

bool Http2Link::takes_requests() const {
  return !is_broken_ && nghttp2_session_check_request_allowed(session_.get()) != 0;
}

bool Http2Link::has_written(Http2Id id) const {
  return !write_is_due_ && nghttp2_session_get_stream_local_close(session_.get(), id) != 0;
}

size_t Http2Link::peers_stream_limit() const {
  return nghttp2_session_get_remote_settings(session_.get(), NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS);
}

// The owner acts only on all that has arrived, so that it never begins a request whose reset is there too.
void Http2Link::read() {
  // A lower limit on streams would make the library hold back a request that was submitted for now.
  if (write_is_due_ && !is_backed_up_) std::ignore = write_some();
  const Time began = steady_now();
  Result<size_t> got;
  size_t taken = 0;
  unpacked_ = 0;  // One byte can name a field of thousands.
  do {
    std::array<char, kReadPiece> piece;
    got = stream_.read(piece);
    if (!got || *got == 0) break;
    heard_at_ = began;
    taken += *got;
    const ssize_t used =
        nghttp2_session_mem_recv(session_.get(), reinterpret_cast<const uint8_t*>(piece.data()), *got);
    if (used < 0) got = fail(Errc::invalid, "malformed HTTP/2: {}", nghttp2_strerror(static_cast<int>(used)));
  } while (got && taken < kBytesPerTurn && unpacked_ < 4 * kBytesPerTurn);
  if (!got) return fail_with(got.error());
  if (nghttp2_session_get_outbound_queue_size(session_.get()) > kMostUnsentFrames)
    return fail_with({Errc::busy, "the peer does not read"});
  if (nghttp2_session_want_write(session_.get()) != 0) write_soon();
  auto go_on = lifetime_.guard([this, began, is_drained = *got == 0] {
    if (!is_drained) return run_soon(executor_, lifetime_.guard([this] { read(); }));
    drained_at_ = began;
    stream_.socket().when_readable(lifetime_.guard([this] { read(); }));
  });
  owner_.settle();
  go_on();
}

void Http2Link::write_soon() {
  if (!std::exchange(write_is_due_, true)) run_soon(executor_, lifetime_.guard([this] { write(); }));
}

void Http2Link::write() {
  const Result<bool> written = write_some();
  // A read would fail too, but only after any early answer that explains why.
  if (!written) return;
  is_backed_up_ = !*written;
  if (*written) {
    write_is_due_ = false;
    if (nghttp2_session_want_write(session_.get()) != 0 || !unsent_pings_.empty()) {
      write_soon();
    } else if (nghttp2_session_want_read(session_.get()) == 0) {
      return fail_with({Errc::unavailable, "the connection has ended"});
    }
  } else {
    stream_.socket().when_writable(lifetime_.guard([this] { write(); }));
  }
  owner_.settle();
}

// Says whether the kernel has taken all that was made.
Result<bool> Http2Link::write_some() {
  if (Result<bool> earlier = stream_.flush(); earlier != true) return earlier;
  std::string& frames = gathered();
  frames.clear();
  while (frames.size() < kBytesPerTurn) {
    const uint8_t* data = nullptr;
    const ssize_t size = nghttp2_session_mem_send(session_.get(), &data);
    KEEL_ASSERT(size >= 0);  // Only for want of memory.
    frames += text_of(data, size);
    if (size > 0) continue;
    if (unsent_pings_.empty() || frames.size() >= kBytesPerTurn) break;
    pings_[++last_ping_] = std::exchange(unsent_pings_, {});
    nghttp2_submit_ping(session_.get(), NGHTTP2_FLAG_NONE, reinterpret_cast<const uint8_t*>(&last_ping_));
  }
  stream_.write(frames);
  return stream_.flush();
}

void Http2Link::fail_with(const Error& error) {
  is_broken_ = true;
  write_is_due_ = true;  // For ever.
  lifetime_.renew();
  owner_.on_broken(error);
}

}  // namespace keel
