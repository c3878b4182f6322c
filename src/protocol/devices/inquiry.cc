#include "protocol/devices/inquiry.h"

#include "protocol/devices/stream.h"

namespace keel {
namespace {

constexpr size_t kShownAhead = 100;  // Swaps past the export's, for the operator to look at.
constexpr uint64_t kMostProbes = 16;
// Above any generation, even after a rebuild of the lease store, and still exact for any reader of JSON.
constexpr Token kFence{{(1ULL << 53) - 1}, 1};

// The mark is the token of a stream that carries no swaps. An open with the lower of these tests it.
constexpr Token kUnmarked{{1}, 1};
constexpr Token kMarked{{2}, 1};

struct Opening {
  std::string stream;
  Token token;
};

std::string mark_stream(const std::string& original) { return original + ".copied"; }
// Marks that a copy runs which need not be the only one.
std::string shared_stream(const std::string& original) { return original + ".shared"; }
// Marks that the stream is fenced for good, which a refusal alone does not tell from a later generation.
std::string ended_stream(const std::string& original) { return original + ".ended"; }
// Marks that this copy found its original unmarked, so that it knows its own mark after a lost answer.
std::string first_stream(const std::string& own) { return own + ".first"; }

void is_marked(Outlet& outlet, const std::string& stream, Callback<bool> done) {
  outlet.open(stream, kUnmarked, [done = std::move(done)](const Result<Opened>& opened) {
    opened || opened.error().code == Errc::fenced ? done(!opened) : done(pass_on(opened));
  });
}

void open_in_turn(Outlet& outlet, std::deque<Opening> openings, Callback<> done) {
  if (openings.empty()) return done({});
  const Opening next = std::move(openings.front());
  openings.pop_front();
  outlet.open(
      next.stream, next.token,
      [&outlet, openings = std::move(openings), done = std::move(done)](const Result<Opened>& opened) {
        opened ? open_in_turn(outlet, openings, done) : done(pass_on(opened));
      });
}

class Inquiry : public std::enable_shared_from_this<Inquiry> {
 public:
  Inquiry(Outlet& outlet, VmId id, const HeldCopy& copy, std::shared_ptr<Findings> findings, Callback<> done)
      : outlet_(outlet),
        stream_(stream_name(copy.origin.id, copy.outlet)),
        own_(stream_name(id, copy.outlet)),
        ended_(copy.origin.end.has_value()),
        findings_(std::move(findings)),
        done_(std::move(done)) {
    for (const VmId ancestor : copy.ancestors.sole)
      kin_marks_.push_back({shared_stream(stream_name(ancestor, copy.outlet)), kUnmarked});
  }

  void read(uint64_t first, size_t count, std::optional<Generation> sender) {
    outlet_.read(stream_, first, count,
                 [this, self = shared_from_this(), sender](const Result<StreamHistory>& history) {
                   if (history) {
                     findings_->last_applied = history->last_applied;
                     for (const Decision& decision : history->decisions) findings_->learn(decision);
                   }
                   if (ended_) return fence();
                   history || !sender ? look_for_mark() : probe({*sender, 1});
                 });
  }

 private:
  // An open with the stream's own token changes nothing. The token is at least this one, since it starts from
  // the sender's first and rises by one only after a refusal. So no probe is ever higher, and none fences the
  // sender.
  void probe(Token token) {
    if (token.attempt > kMostProbes) return look_for_mark();
    outlet_.open(stream_, token, [this, self = shared_from_this(), token](const Result<Opened>& opened) {
      if (!opened && opened.error().code == Errc::fenced) return probe({token.generation, token.attempt + 1});
      take(opened, token.generation);
    });
  }

  void fence() {
    outlet_.open(stream_, kFence, [this, self = shared_from_this()](const Result<Opened>& opened) {
      findings_->fenced = opened.has_value();
      if (!opened) return done_(pass_on(opened));
      open_in_turn(outlet_, {{ended_stream(stream_), kMarked}}, [this, self, opened](const Result<>& marked) {
        marked ? take(opened, std::nullopt) : done_(marked);
      });
    });
  }

  void take(const Result<Opened>& opened, std::optional<Generation> latest_sender) {
    if (!opened) return done_(pass_on(opened));
    findings_->last_applied = opened->last_applied;
    for (const Outcome& outcome : opened->outcomes) findings_->learn({outcome, {}, latest_sender});
    look_for_mark();
  }

  void look_for_mark() {
    open_in_turn(outlet_, kin_marks_, [this, self = shared_from_this()](const Result<>& unmarked) {
      if (!unmarked && unmarked.error().code != Errc::fenced) return done_(unmarked);
      findings_->other_kin = !unmarked;
      look_for_other_copy();
    });
  }

  void look_for_other_copy() {
    if_marked(mark_stream(stream_), false, [this] {
      if_marked(first_stream(own_), true,
                [this] { if_marked(shared_stream(stream_), false, [this] { finish(true); }); });
    });
  }

  void if_marked(const std::string& stream, bool other_copy_if_not, std::function<void()> next) {
    is_marked(outlet_, stream,
              [this, self = shared_from_this(), other_copy_if_not,
               next = std::move(next)](const Result<bool>& marked) {
                if (!marked) return done_(pass_on(marked));
                *marked ? next() : finish(other_copy_if_not);
              });
  }

  void finish(bool other_copy) {
    findings_->other_copy = other_copy;
    done_({});
  }

  Outlet& outlet_;
  const std::string stream_;
  const std::string own_;
  const bool ended_;
  const std::shared_ptr<Findings> findings_;
  const Callback<> done_;
  std::deque<Opening> kin_marks_;
};

}  // namespace

void inquire(Outlet& outlet, VmId id, const HeldCopy& copy, std::optional<Generation> sender,
             const std::shared_ptr<Findings>& findings, Callback<> done) {
  std::make_shared<Inquiry>(outlet, id, copy, findings, std::move(done))
      ->read(copy.next(), copy.open.size() + kShownAhead, sender);
}

void ask_if_replaced(Outlet& outlet, const std::string& original, std::function<void(bool)> done) {
  is_marked(outlet, ended_stream(original),
            [done = std::move(done)](const Result<bool>& marked) { done(marked.value_or(false)); });
}

void ask_if_copied(Outlet& outlet, const std::string& original, Callback<bool> done) {
  is_marked(outlet, mark_stream(original), std::move(done));
}

void mark_copied(Outlet& outlet, const std::string& original, Callback<> done) {
  open_in_turn(outlet, {{shared_stream(original), kMarked}, {mark_stream(original), kMarked}},
               std::move(done));
}

// Testing the mark and setting it are two steps, so each copy signs before and after with a token of its own.
// If two both find no mark, the higher has signed before the lower signs again, and the lower is refused.
void mark_first_copy(Outlet& outlet, const std::string& original, VmId copy, const std::string& own,
                     Callback<> done) {
  const Opening sign{original + ".copier", {{1}, 1 + copy.value % INT32_MAX}};
  const std::string mark = mark_stream(original);
  const std::string first = first_stream(own);
  is_marked(outlet, first, [&outlet, sign, mark, first, done = std::move(done)](const Result<bool>& tested) {
    if (!tested) return done(pass_on(tested));
    std::deque<Opening> steps{{mark, kMarked}, sign};
    if (!*tested) steps.insert(steps.begin(), {sign, {mark, kUnmarked}, {first, kMarked}});
    open_in_turn(outlet, std::move(steps), done);
  });
}

}  // namespace keel
