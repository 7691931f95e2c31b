#include <modbus.h>

#include <boost/asio/read.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/endian/conversion.hpp>
#include <tl/expected.hpp>

#include "core/error.h"
#include "operator/gateway/servers.h"
#include "operator/view/plant_json.h"

// The register map is in docs/modbus.md. Requests are delimited here by their MBAP length, because modbus_receive()
// blocks, and are validated before libmodbus replies, because it sleeps on an invalid one.

namespace peerex {
namespace {

namespace asio = boost::asio;
using boost::endian::load_big_u16;
using Frame = std::span<const std::uint8_t>;
using Registers = std::vector<std::uint16_t>;
/// The unit's table of registers for the request's function, or a Modbus exception code.
using ModbusResult = tl::expected<Registers, int>;

constexpr std::chrono::seconds kFrameTimeout{2};

constexpr std::size_t kProtocolOffset = 2;
constexpr std::size_t kLengthOffset = 4;
constexpr std::size_t kUnitOffset = 6;
constexpr std::size_t kFunctionOffset = 7;
constexpr std::size_t kAddressOffset = 8;
constexpr std::size_t kCountOffset = 10;
constexpr std::size_t kByteCountOffset = 12;
constexpr std::size_t kValueOffset = 13;
constexpr std::uint8_t kExceptionFlag = 0x80;
/// The modes of a single unit, which have holding registers.
constexpr std::size_t kModeCount = static_cast<std::size_t>(ControlMode::kOff) + 1;

/// Both tables are repeated from this address on, with the least significant register of each value first.
constexpr int kSwappedTableAddress = 100;

/// Returns the first address of the table that a well-formed request addresses.
int get_table_address(Frame frame) {
  return load_big_u16(&frame[kAddressOffset]) >= kSwappedTableAddress ? kSwappedTableAddress : 0;
}

struct RegisterTable {
  bool is_swapped;
  Registers registers;

  template <std::unsigned_integral Value>
  void append_integer(Value value) {
    constexpr int kBitCount = 8 * sizeof value;
    for (int shift = 0; shift < kBitCount; shift += 16)
      registers.push_back(value >> (is_swapped ? shift : kBitCount - 16 - shift));
  }

  void append_float(double value) { append_integer(std::bit_cast<std::uint32_t>(static_cast<float>(value))); }
};

void append_input_registers(const UnitSummary& unit, const PlantModel& model, RegisterTable& table) {
  const ControllerStatus status = unit.status.value_or(ControllerStatus{});
  const Sample& sample = status.measurement;
  const Regulation& regulation = unit.regulation;
  const auto append_values = [&](std::initializer_list<double> values) {
    for (const double value : values) table.append_float(unit.is_stale ? NAN : value);
  };
  append_values({sample.voltage_pu, regulation.target, sample.active_power_pu, sample.reactive_power_pu,
                 sample.field_current_pu, sample.field_voltage_pu, sample.speed_deviation_pu, status.command});
  table.append_integer(status.setpoint.version);
  for (const int value : std::initializer_list<int>{
           get_mode_code(regulation), unit.is_incomplete, unit.driving_controller_count, unit.valid_sensor_count,
           unit.firing_bridge_count, unit.alarm_count, status.limiter_mask,
           Measurement{.breaker_closed = sample.breaker_closed}.is_breaker_closed()}) {
    table.registers.push_back(value);
  }
  append_values({regulation.measured, compute_power_factor(sample)});
  table.append_integer(unit.alarm_mask);
  table.append_integer(model.get_alarm_mask());
  table.registers.push_back(get_mode_code(status.setpoint.mode));
  table.registers.push_back(model.are_alarms_stale() ? 1 : 0);
}

void append_holding_registers(const UnitSummary& unit, RegisterTable& table) {
  for (std::size_t mode = 0; mode < kModeCount; ++mode) {
    const bool is_requested = !unit.is_stale && unit.status->setpoint.mode == static_cast<ControlMode>(mode);
    table.append_float(is_requested ? unit.status->setpoint.value_pu : NAN);
  }
}

ModbusResult read_registers(const PlantModel& model, UnitId unit, Frame frame) {
  const int count = frame.size() == kByteCountOffset ? load_big_u16(&frame[kCountOffset]) : 0;
  if (count < 1 || count > MODBUS_MAX_READ_REGISTERS) return tl::unexpected(MODBUS_EXCEPTION_ILLEGAL_DATA_VALUE);
  RegisterTable table{.is_swapped = get_table_address(frame) != 0};
  if (frame[kFunctionOffset] == MODBUS_FC_READ_INPUT_REGISTERS) {
    append_input_registers(model.summarize_unit(unit), model, table);
  } else {
    append_holding_registers(model.summarize_unit(unit), table);
  }
  return table.registers;
}

tl::expected<SetpointSubmission, int> parse_write(UnitId unit, Frame frame) {
  if (frame[kFunctionOffset] == MODBUS_FC_WRITE_SINGLE_REGISTER)
    return tl::unexpected(MODBUS_EXCEPTION_ILLEGAL_DATA_ADDRESS);
  if (frame.size() <= kValueOffset || frame.size() != kValueOffset + frame[kByteCountOffset] ||
      frame[kByteCountOffset] != 2 * load_big_u16(&frame[kCountOffset])) {
    return tl::unexpected(MODBUS_EXCEPTION_ILLEGAL_DATA_VALUE);
  }
  const std::size_t address = load_big_u16(&frame[kAddressOffset]) - get_table_address(frame);
  if (address % 2 != 0 || address / 2 >= kModeCount || frame[kByteCountOffset] != sizeof(float))
    return tl::unexpected(MODBUS_EXCEPTION_ILLEGAL_DATA_ADDRESS);
  const std::uint32_t bits = boost::endian::load_big_u32(&frame[kValueOffset]);
  const auto value_pu = std::bit_cast<float>(get_table_address(frame) == 0 ? bits : std::rotl(bits, 16));
  return SetpointSubmission{unit, static_cast<ControlMode>(address / 2), widen_float(value_pu)};
}

ModbusResult make_write_result(const ClientReply& reply) {
  if (reply.result == SetpointResult::kAcknowledged) return Registers(2 * kModeCount);
  if (reply.result == SetpointResult::kUnknown) return tl::unexpected(MODBUS_EXCEPTION_GATEWAY_TARGET);
  return tl::unexpected(reply.reason == ReplyReason::kInvalidValue ? MODBUS_EXCEPTION_ILLEGAL_DATA_VALUE
                                                                   : MODBUS_EXCEPTION_SLAVE_OR_SERVER_BUSY);
}

Awaitable<ModbusResult> execute_request(FrontEnd& front_end, Frame frame, int socket, WallTime arrival_time) {
  const PlantModel& model = front_end.get_model();
  const int unit = frame[kUnitOffset] - 1;
  if (unit < 0 || unit >= model.get_plant().layout.unit_count) co_return tl::unexpected(MODBUS_EXCEPTION_GATEWAY_PATH);
  const int function = frame[kFunctionOffset];
  if (function == MODBUS_FC_READ_HOLDING_REGISTERS || function == MODBUS_FC_READ_INPUT_REGISTERS) {
    const bool is_current = co_await front_end.synchronize_view();
    if (!is_current) co_return tl::unexpected(MODBUS_EXCEPTION_GATEWAY_TARGET);
    co_return read_registers(model, unit, frame);
  }
  const bool is_write = function == MODBUS_FC_WRITE_SINGLE_REGISTER || function == MODBUS_FC_WRITE_MULTIPLE_REGISTERS;
  if (!is_write || !front_end.get_options().allow_modbus_writes)
    co_return tl::unexpected(MODBUS_EXCEPTION_ILLEGAL_FUNCTION);

  tl::expected<SetpointSubmission, int> submission = parse_write(unit, frame);
  if (!submission) co_return tl::unexpected(submission.error());
  submission->arrival_time = arrival_time;
  submission->actor = make_client_actor(socket, "modbus");
  const SetpointOutcome outcome = co_await front_end.submit_setpoint(*submission);
  co_return make_write_result(outcome.reply);
}

/// Returns false if the non-blocking socket did not take the whole reply, which means that the client does not read.
bool send_reply(int socket, Frame request, ModbusResult result) {
  const std::unique_ptr<modbus_t, decltype(&modbus_free)> context(modbus_new_tcp(nullptr, 0), modbus_free);
  check_system_call(modbus_set_socket(context.get(), socket), "modbus_set_socket");
  if (!result) return modbus_reply_exception(context.get(), request.data(), result.error()) > 0;
  const auto count = static_cast<int>(result->size());
  modbus_mapping_t mapping{.nb_input_registers = count,
                           .start_input_registers = get_table_address(request),
                           .nb_registers = count,
                           .start_registers = get_table_address(request),
                           .tab_input_registers = result->data(),
                           .tab_registers = result->data()};
  return modbus_reply(context.get(), request.data(), static_cast<int>(request.size()), &mapping) > 0;
}

Awaitable<bool> serve_modbus_request(FrontEnd& front_end, ClientConnection& connection, std::string& receive_buffer) {
  receive_buffer.resize(MODBUS_TCP_MAX_ADU_LENGTH);
  auto* const bytes = reinterpret_cast<std::uint8_t*>(receive_buffer.data());
  boost::beast::tcp_stream& stream = connection.stream;
  // A poller may be idle for any time. The connection limit closes the connections of clients that are gone.
  stream.expires_never();
  connection.idle_since = std::chrono::steady_clock::now();
  co_await asio::async_read(stream, asio::buffer(bytes, 1), asio::use_awaitable);
  connection.idle_since = WallTime::max();
  stream.expires_after(kFrameTimeout);
  co_await asio::async_read(stream, asio::buffer(bytes + 1, kUnitOffset - 1), asio::use_awaitable);
  const std::size_t size = kUnitOffset + load_big_u16(bytes + kLengthOffset);
  if (load_big_u16(bytes + kProtocolOffset) != 0 || size <= kFunctionOffset || size > receive_buffer.size())
    co_return false;
  co_await asio::async_read(stream, asio::buffer(bytes + kUnitOffset, size - kUnitOffset), asio::use_awaitable);
  // libmodbus adds kExceptionFlag to the function code, so its refusal of this frame would read as a normal response.
  if (bytes[kFunctionOffset] >= kExceptionFlag) co_return false;

  const Frame request(bytes, size);
  const WallTime arrival_time = connection.arrival_clock.get_arrival_time(0);
  ModbusResult result = tl::unexpected(MODBUS_EXCEPTION_SLAVE_OR_SERVER_BUSY);
  if (connection.admit_request())
    result = co_await execute_request(front_end, request, stream.socket().native_handle(), arrival_time);
  connection.has_active_request = false;
  co_return send_reply(stream.socket().native_handle(), request, std::move(result));
}

}  // namespace

void start_modbus_server(FrontEnd& front_end, int port) {
  front_end.spawn_task(accept_connections(front_end, port, serve_modbus_request));
}

}  // namespace peerex
