#pragma once

#include <list>
#include <optional>

#include "runtime/network.h"
#include "simulator/world/event_queue.h"
#include "simulator/world/frame_meter.h"

namespace cirrus::simulator {

class Process;

// One end of a TCP connection, as its kernel sees it.
struct Socket {
  enum class State : uint8_t {
    open,
    reset,   // Reads and writes fail.
    closed,  // The process has closed it, or lost power; its host answers data with a reset.
  };

  Process& process;
  bool is_client = false;  // It has opened the connection.
  State state = State::open;
  Connection* connection = nullptr;  // Null while no process holds the socket.

  void notify(Condition Connection::* condition) const;
  void reset();
};

// One direction of a TCP connection. It never reorders, and drops only the end of the stream.
class Pipe {
 public:
  Pipe(Socket& sender, Socket& receiver);

  Result<size_t> write(BytesView bytes);
  Result<size_t> read(std::span<char> buffer);

  // Ends the stream after the bytes in flight.
  void send_end_of_stream() { send_segment({}); }
  void drop_in_flight() { in_flight_.clear(); }

  // Whether the oldest segment has missed its first retransmission timeout.
  bool is_retransmitting() const;

  // Retransmits what a partition or an unpowered receiver has held back.
  void retransmit();

 private:
  // Empty `bytes` end the stream.
  struct Segment {
    Duration send_time;
    Duration arrival_time;
    Bytes bytes;
  };

  void send_segment(BytesView bytes);
  void deliver_segments();
  void hold_back_segments();
  void abort_connection();

  Socket& sender_;
  Socket& receiver_;
  std::list<Segment> in_flight_;
  Bytes received_;
  size_t read_offset_ = 0;
  size_t unread_byte_count_ = 0;  // In flight or received.
  bool has_ended_ = false;
  bool is_sender_waiting_ = false;
  FrameMeter frame_meter_;
  std::optional<Duration> stall_time_;  // Of the first lost transmission of the oldest segment.
  Event delivery_;
  Event abort_;
};

}  // namespace cirrus::simulator
