#include "iec104/link.h"

#include <fmt/core.h>

#include <boost/endian/conversion.hpp>
#include <utility>

namespace peerex::iec104 {
namespace {

constexpr std::uint8_t kStartByte = 0x68;
constexpr std::size_t kControlSize = 4;

/// The first control field of the frames without an ASDU.
enum Function : std::uint8_t {
  kSupervisory = 0x01,
  kStartActivation = 0x07,
  kStartConfirmation = 0x0b,
  kStopActivation = 0x13,
  kStopConfirmation = 0x23,
  kTestActivation = 0x43,
  kTestConfirmation = 0x83,
};

}  // namespace

std::size_t parse_body_size(BytesView header) {
  if (header[0] != kStartByte || header[1] < kControlSize || header[1] > kControlSize + kMaxAsduSize)
    throw ProtocolError(fmt::format("invalid frame header {:#04x} {:#04x}", header[0], header[1]));
  return header[1];
}

std::optional<BytesView> Link::receive_frame(BytesView body, Time now) {
  receive_time_ = now;
  const std::uint16_t first_field = boost::endian::load_little_u16(body.data());
  const std::uint16_t second_field = boost::endian::load_little_u16(&body[2]);
  if (first_field % 2 == 0) {
    if (!is_started()) throw ProtocolError("an ASDU arrived while the data transfer is stopped");
    if (first_field != receive_sequence_)
      throw ProtocolError(fmt::format("expected sequence number {}, got {}", receive_sequence_ / 2, first_field / 2));
    receive_acknowledgement(second_field);
    receive_sequence_ += 2;
    owes_acknowledgement_ = true;
    return body.subspan(kControlSize);
  }
  if (body.size() != kControlSize || body[1] != 0 || (first_field != kSupervisory && second_field != 0))
    throw ProtocolError("a frame without an ASDU has surplus content");
  if (first_field == kSupervisory) {
    receive_acknowledgement(second_field);
  } else {
    receive_function(body[0]);
  }
  return std::nullopt;
}

void Link::receive_function(std::uint8_t function) {
  switch (function) {
    case kStartActivation:
      state_ = State::kStarted;
      was_started_ = true;
      return append_frame(kStartConfirmation, 0);
    case kStopActivation:
      state_ = State::kStopping;
      return;
    case kTestActivation:
      return append_frame(kTestConfirmation, 0);
    case kTestConfirmation:
      return test_time_.reset();
    default:
      throw ProtocolError(fmt::format("unexpected control function {:#04x}", function));
  }
}

void Link::receive_acknowledgement(std::uint16_t sequence) {
  const auto distance = static_cast<std::uint16_t>(send_sequence_ - sequence);
  if (distance % 2 != 0 || distance / 2 > std::ssize(send_times_))
    throw ProtocolError(fmt::format("acknowledgement {} is outside the send window", sequence / 2));
  send_times_.erase(send_times_.begin(), send_times_.end() - distance / 2);
}

void Link::queue_asdu(Bytes asdu) {
  if (was_started_) queue_.push_back(std::move(asdu));
}

Bytes Link::take_output(Time now) {
  if ((!send_times_.empty() && now > send_times_.front() + kAcknowledgementTimeout) ||
      (test_time_ && now > *test_time_ + kAcknowledgementTimeout)) {
    throw ProtocolError(fmt::format("no acknowledgement within {} s", kAcknowledgementTimeout.count()));
  }
  for (; is_started() && !queue_.empty() && send_times_.size() < kMaxUnacknowledgedCount; queue_.pop_front()) {
    append_frame(send_sequence_, receive_sequence_, queue_.front());
    send_sequence_ += 2;
    send_times_.push_back(now);
    owes_acknowledgement_ = false;
  }
  if (queue_.size() > kMaxQueuedCount)
    throw ProtocolError(fmt::format("the client is more than {} ASDUs behind", kMaxQueuedCount));
  if (std::exchange(owes_acknowledgement_, false)) append_frame(kSupervisory, receive_sequence_);
  if (state_ == State::kStopping && send_times_.empty()) {
    state_ = State::kStopped;
    append_frame(kStopConfirmation, 0);
  }
  if (!test_time_ && now > receive_time_ + kIdleTimeout) {
    test_time_ = now;
    append_frame(kTestActivation, 0);
  }
  return std::exchange(output_, {});
}

void Link::append_frame(std::uint16_t first_field, std::uint16_t second_field, BytesView asdu) {
  output_.insert(output_.end(), {kStartByte, static_cast<std::uint8_t>(kControlSize + asdu.size()), 0, 0, 0, 0});
  boost::endian::store_little_u16(&output_[output_.size() - 4], first_field);
  boost::endian::store_little_u16(&output_[output_.size() - 2], second_field);
  output_.insert(output_.end(), asdu.begin(), asdu.end());
}

}  // namespace peerex::iec104
