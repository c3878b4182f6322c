// The server at KEEL_OUTLET_URL.
//
// Written means made. The server parses within the program's own write, and the write that completes a new
// form succeeds only if the host takes the swap. So nothing that the program has written waits here, and its
// end, however it comes, has nothing to drop.
#include <boost/url/parse.hpp>
#include <list>

#include "kernel/clocks.h"
#include "kernel/process.h"
#include "kernel/services/http/connection.h"
#include "kernel/services/http/devices.h"
#include "kernel/services/http/inherited.h"
#include "kernel/services/http/owed.h"
#include "kernel/services/http/swap_book.h"
#include "protocol/program/outlets.h"

namespace keel::kernel {
namespace {

constexpr size_t kMostFormBytes = 32 * KiB;  // The largest swap, with every byte escaped.
constexpr size_t kParsedAtOnce = 16 * KiB;
constexpr size_t kMostUnanswered = size_t{2} * KEEL_MAX_OPEN_SWAPS;  // On one connection.

std::deque<SwapBook> books;  // In the order of the program's outlets.
std::map<std::string, SwapBook*> books_by_path;

// A client may name the whole URL, as it would to a proxy.
std::string path_of(const std::string& target) {
  const auto url = boost::urls::parse_uri(target);
  return url ? std::string(url->encoded_resource()) : target;
}

// One response, from its request until the program has read its last byte.
struct Answer {
  SwapPointer swap;  // Until the response is queued.
  std::optional<owed::Name> gives;
  bool closes = false;
  bool names_connection = false;
  bool head_only = false;
  // Go's client can make one more read of a connection that it has given up, and drops what that gets. So its
  // first read must not get the whole response. A caller that is written by hand may read only once, but
  // does not offer to decompress.
  bool takes_two_reads = false;
  uint64_t end = 0;  // Among the connection's bytes.

  std::string text() const {
    std::string response = swap->response;
    if (closes || names_connection)
      response.insert(response.find('\n') + 1,
                      closes ? "Connection: close\r\n" : "Connection: keep-alive\r\n");
    constexpr std::string_view kEndOfHead = "\r\n\r\n";
    if (head_only) response.resize(response.find(kEndOfHead) + kEndOfHead.size());
    return response;
  }
};

// It lasts until the program has closed its end, since only that shows which responses are never read.
class Client final : public SocketServer {
 public:
  Client(SocketPointer socket, std::function<void()> on_change)
      : socket_(std::move(socket)), reaction_(socket_->changed, std::move(on_change)) {
    socket_->server = this;
    room_.on_change = [this](uint32_t) { socket_->wake_writer(); };
  }

  int64_t take(std::string_view bytes) override {
    size_t taken = 0;
    try {
      while (taken < bytes.size() && !closing_ && has_room())
        taken += take_part(bytes.substr(taken, kParsedAtOnce));
    } catch (const std::bad_alloc&) {
      if (taken == 0) throw;
    }
    // To refuse what follows the last request might keep the program from ever reading the response.
    return closing_ ? std::ssize(bytes) : taken > 0 ? static_cast<int64_t>(taken) : -EAGAIN;
  }

  bool has_room() const override {
    return closing_ || (!room_.is_linked() && unsent_.empty() && unanswered_.size() < kMostUnanswered);
  }

  void note_read(size_t count) override {
    bytes_read_ += count;
    for (; !unread_.empty() && unread_.front().end <= bytes_read_; unread_.pop_front()) {
      last_read_ = unread_.front().gives;
      if (last_read_) owed::note_read(*last_read_);
    }
  }

  // False once the connection has no more use.
  bool advance() {
    if (socket_->peer_closed()) {
      if (last_read_) owed::note_closed_after(*last_read_);
      return false;
    }
    if (!closing_ && socket_->peer_has_finished()) {
      if (reader_.began()) refuse(Progress::broken, reader_.message());
      closing_ = true;
    }
    full_ |= !has_room();
    for (decision_.reset(); send() && !unanswered_.empty();) {
      Answer& next = unanswered_.front();
      if (next.swap->response.empty()) {
        decision_.emplace(next.swap->decided, [this] { reaction_.soon(); });
        break;
      }
      const std::string text = next.text();
      unsent_.push(text);
      if (next.takes_two_reads) socket_->shorten_next_read();
      next.end = bytes_queued_ += text.size();
      next.swap.reset();
      unread_.splice(unread_.end(), unanswered_, unanswered_.begin());
    }
    if (std::exchange(full_, false)) socket_->wake_writer();
    if (closing_ && unanswered_.empty() && unsent_.empty() && !std::exchange(closed_, true))
      socket_->shutdown(SHUT_WR);
    return true;
  }

 private:
  // Gives how many of the bytes it has taken, which is none if they complete a form that must wait. It parses
  // on a copy, so that such a write, or one that finds no memory, changes nothing.
  size_t take_part(std::string_view bytes) {
    HttpReader<true> reader = reader_;
    reader.add(bytes);
    const Progress progress = reader.read();
    if (progress == Progress::complete) {
      if (!take_request(reader.message())) return 0;
      reader_ = HttpReader<true>(kMostFormBytes);
      return bytes.size() - reader.unparsed();
    }
    if (progress != Progress::waiting) {
      refuse(progress, reader.message());
    } else if (reader.has_head() && !reader_.has_head() && reader.message().lists("Expect", "100-continue")) {
      answer({{.swap = answered("HTTP/1.1 100 Continue\r\n\r\n")}});
    }
    reader_ = std::move(reader);
    return bytes.size();
  }

  bool take_request(const HttpMessage& request) {
    // Nothing may fail once the swap is made.
    std::list<Answer> fresh{{.closes = !request.keep_alive(),
                             .names_connection = request.version_1_0,
                             .head_only = request.method == "HEAD",
                             .takes_two_reads = request.lists("Accept-Encoding", "gzip")}};
    Answer& next = fresh.front();
    const std::string target = path_of(request.target);
    const size_t query = target.find('?');
    const auto book = books_by_path.find(target);
    if (const auto text = query != std::string::npos && target.substr(0, query) == http_guest::kOutletPath
                              ? answer_about_inherited(request.method, target.substr(query + 1))
                              : std::nullopt) {
      next.swap = answered(*text);
    } else if (book == books_by_path.end()) {
      next.swap =
          answered(response_text(http::status::not_found, "the program has no outlet at this path\n"));
    } else if (const auto form = request.method == "POST" ? read_swap_form(request.body) : std::nullopt) {
      next.swap = book->second->ask(*form);
      if (!next.swap) {
        book->second->room.add(room_);
        return false;
      }
      if (next.swap->is_outcome) next.gives = {book->second->outlet(), form->number};
    } else {
      next.swap = answered(response_text(http::status::bad_request,
                                         "POST a form with number, key and value, and perhaps expected\n"));
    }
    answer(std::move(fresh));
    return true;
  }

  void refuse(Progress why, const HttpMessage& request) {
    std::string text = why == Progress::too_large
                           ? response_text(http::status::payload_too_large, "")
                           : response_text(http::status::bad_request, "this is not a whole HTTP request\n");
    answer({{.swap = answered(std::move(text)), .closes = true, .head_only = request.method == "HEAD"}});
  }

  void answer(std::list<Answer> one) {
    closing_ = one.front().closes;
    unanswered_.splice(unanswered_.end(), one);
    reaction_.soon();
  }

  // True once nothing is left that could be sent.
  bool send() {
    while (!unsent_.empty()) {
      const int64_t count = socket_->write(unsent_.view());
      if (count == -EAGAIN) return false;
      unsent_.drop(count < 0 ? unsent_.size() : count);
    }
    return true;
  }

  SocketPointer socket_;
  Reaction reaction_;
  HttpReader<true> reader_{kMostFormBytes};
  bool closing_ = false;  // It takes no more requests.
  bool closed_ = false;   // And it has sent its last.
  bool full_ = false;     // The program may have found no room to write, and has yet to be woken.
  Watch room_;            // In a book's queue while a form waits for that.
  std::list<Answer> unanswered_;
  std::optional<Reaction> decision_;  // Of the first of those.
  ByteQueue unsent_;
  std::list<Answer> unread_;
  std::optional<owed::Name> last_read_;
  uint64_t bytes_queued_ = 0;
  uint64_t bytes_read_ = 0;
};

std::optional<Socket> listener;
std::list<std::optional<Client>> clients;

void serve(SocketPointer socket) {
  take_events_for_http();
  std::list<std::optional<Client>> fresh(1);
  const auto client = fresh.begin();
  client->emplace(std::move(socket), [client] {
    if (!(*client)->advance()) clients.erase(client);
  });
  clients.splice(clients.end(), fresh);
}

}  // namespace

void open_outlet() {
  for (const std::string& name : outlets_in(launch().environment))
    books_by_path[std::string(http_guest::kOutletPath) + '/' + name] = &books.emplace_back(books.size());
  books_by_path[http_guest::kOutletPath] = &books.front();
  listener.emplace(AF_INET, 0);
  listener->bind(loopback(http_guest::kOutletPort));
  listener->listen(SOMAXCONN);
  listener->on_connection = serve;
  owed::start();
}

void on_outcome(const keel_event& event) { books.at(SwapId::unpack(event.number).outlet).on_outcome(event); }

}  // namespace keel::kernel
