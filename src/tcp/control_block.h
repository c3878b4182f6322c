// One connection's life, by the states of RFC 9293: the handshake, the checks on each segment, and the
// ending. The bytes are the business of its Sender and its Receiver.
#pragma once

#include <boost/intrusive/list.hpp>

#include "tcp/patience.h"
#include "tcp/receiver.h"
#include "tcp/sender.h"
#include "tcp/stamps.h"
#include "tcp/timetable.h"

namespace keel::tcp {

template <class Tag>
using Hook = boost::intrusive::list_base_hook<boost::intrusive::tag<Tag>>;
template <class Tag>
using BlockList = boost::intrusive::list<ControlBlock, boost::intrusive::base_hook<Hook<Tag>>>;

struct Stirred;     // It may have something to send, or its deadline may have changed.
struct Expendable;  // It gives way to a new connection if need be.

class ControlBlock final : public Connection, public Hook<Stirred>, public Hook<Expendable> {
 public:
  struct Origin {
    Ends ends;
    uint32_t initial_sequence = 0;
    uint32_t stamp_offset = 0;
  };

  // It will send a SYN, unless it is given the peer's first.
  ControlBlock(Commons& commons, BlockList<Stirred>& stirred, const Origin& origin, Time now);
  void give_to(User& user);
  void answer(const Segment& syn, Time now);

  size_t write(std::string_view bytes) override;
  size_t room() const override { return sender_.room(); }
  bool can_write() const override { return !sender_.ended(); }
  void note_read(size_t count) override;
  void note_end_read() override;
  void shut_down() override;
  void set_options(const Options& options) override;
  void close() override;
  void abort() override;
  State state() const override { return state_; }
  bool opened() const override { return opened_; }
  bool peer_finished() const override { return receiver_.finished(); }
  bool all_acknowledged() const override { return sender_.all_acknowledged(); }
  bool is_probed() const override { return is_probed_; }
  std::optional<Failure> failure() const override { return failure_; }
  Status status() const override;

  enum class Verdict : uint8_t { done, answer_with_reset };
  Verdict take(const Segment& segment, Listener* listener, Time now);
  void take(const Unreachable& error, Time now);
  void run_timers(Time now);
  std::optional<Packet> next_packet(Time now);
  Time deadline() const;  // Once `next_packet` has given nothing.
  void tell_user();

  void stir();
  void resume(Time now);
  void excuse_silence(Time now);
  void fail_with_reset(Failure failure);
  void evict();

  const Ends& ends() const { return ends_; }
  bool is_incoming_handshake() const { return incoming_ && state_ == State::syn_received; }
  bool is_unanswered() const { return quiet_periods_ >= 2; }  // Of a handshake: neither was its repeat.
  std::optional<size_t> loss() const { return loss_; }        // See Listener::lost.
  bool has_user() const { return user_ != nullptr; }
  bool is_silent() const { return state_ == State::closed && !reset_to_send_; }  // For good.
  // Whether a new connection may have its ends, which needs TIME_WAIT. `successors_sequence` is then its
  // first.
  bool yields_to(const Segment& syn) const;
  bool yields_to_outgoing(Time now) const;
  uint32_t successors_sequence() const;

  // Where the stack has filed it.
  enum class Shelf : uint8_t { new_block, handshakes, in_use, time_wait, gone };
  Shelf shelf = Shelf::new_block;
  Timetable::Slot slot = 0;

 private:
  // What the user has done with it. An abort waits at least for the stack's next turn, since it may come from
  // a callback.
  enum class Hold : uint8_t { awaited, held, closed, aborted };

  bool is_opening() const { return state_ == State::syn_sent || state_ == State::syn_received; }
  bool is_lingering() const;
  size_t mss() const;
  void enter(State state);
  void finish(std::optional<Failure> failure);
  bool carry_out_abort();
  bool has_probed_enough() const;
  void shrink_path(size_t mtu, Time now);
  bool is_out_of_patience(Time now);
  Time quiet_deadline() const;
  void end_quiet(Time now);
  Segment blank_segment(Time now) const;
  Packet syn_packet(Time now);

  Verdict take_in_syn_sent(const Segment& segment, Time now);
  Verdict take_syn_again(const Segment& segment, Listener* listener, Time now);
  Verdict take_ordinary(const Segment& segment, Position sequence, Listener* listener, Time now);
  void take_unacceptable(const Segment& segment, Position sequence, Time now);
  void take_ack(const Segment& segment, Position sequence, Position acknowledged, Time now);
  void take_syn(const Segment& syn, Time now);
  void take_reset(const Segment& segment, Time now);
  bool is_acceptable(const Segment& segment, Position sequence) const;
  bool shows_lost_past(const Segment& segment, Position sequence, Position acknowledged, Time now) const;
  bool find_user(Listener& listener);
  void establish(const Segment& segment, Time now);
  size_t window_of(const Segment& segment) const;
  void follow_fins();
  void challenge(Time now);

  Commons& commons_;
  BlockList<Stirred>& stirred_;
  const Ends ends_;
  const Time began_;
  User* user_ = nullptr;
  Options options_;

  // Since when it has waited for the peer, and for how many periods. This times the handshake, keep-alives
  // and the last states, which never overlap.
  Time quiet_since_;
  uint16_t quiet_periods_ = 0;

  Time challenged_at_ = kLongAgo;
  Time path_shrank_at_ = kLongAgo;
  uint16_t path_mtu_;
  uint16_t peers_mss_ = 0;
  std::optional<uint8_t> peers_scale_ = 0;  // Both are offered until the peer's SYN has come.
  bool sack_ = true;

  State state_ = State::syn_sent;
  Hold hold_ = Hold::awaited;
  std::optional<Failure> failure_;
  std::optional<size_t> loss_;
  bool incoming_ = false;
  bool opened_ = false;
  bool has_news_ = false;  // For the user.
  bool syn_to_send_ = true;
  bool syn_repeated_ = false;
  bool probe_to_send_ = false;
  bool is_probed_ = false;
  std::optional<uint32_t> reset_to_send_;  // Its sequence number.

  Patience patience_;
  Stamps stamps_;
  Receiver receiver_;
  Sender sender_;
};

}  // namespace keel::tcp
