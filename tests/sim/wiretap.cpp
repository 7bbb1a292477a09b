#include "tests/sim/wiretap.h"

#include <google/protobuf/text_format.h>

#include "proto/cluster.pb.h"
#include "store/wire.h"

namespace driftwell::sim {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

std::unique_ptr<Message> parse_body(const Packet& packet) {
  if (!packet.body) return nullptr;
  if (parse<pb::Frame>(packet.head).kind() == pb::Frame::NOTICE) return std::make_unique<pb::Notice>(parse<pb::Notice>(*packet.body));
  return std::make_unique<pb::Message>(parse<pb::Message>(*packet.body));
}

void garble_bytes(Bytes& bytes, Chance& chance) {
  if (bytes.empty() || chance.happens(0.1)) return bytes.resize(chance.below(bytes.size() + 9));
  for (uint64_t changes = chance.between(1, 3); changes > 0; --changes) {
    char& byte = bytes[chance.below(bytes.size())];
    byte = static_cast<char>(chance.among<uint64_t>({0, 0xff, 0x7f, chance.bits(), byte ^ 1ULL << chance.below(8)}));
  }
}

uint64_t garble_number(uint64_t number, Chance& chance) {
  return chance.among<uint64_t>({0, number + 1, number - 1, number + 5, chance.below(20), chance.bits(), UINT64_MAX});
}

// Changes, drops or repeats one field somewhere in the message.
void garble_field(Message& message, Chance& chance) {
  const auto* reflection = message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection->ListFields(message, &fields);
  if (fields.empty() || chance.happens(0.1)) {
    fields = {message.GetDescriptor()->field(static_cast<int>(chance.below(message.GetDescriptor()->field_count())))};
  }
  const FieldDescriptor* field = chance.among(fields);
  if (chance.happens(0.08)) return reflection->ClearField(&message, field);
  if (field->is_repeated()) {
    const int size = reflection->FieldSize(message, field);
    if (size == 0) return;
    const auto index = static_cast<int>(chance.below(size));
    if (field->message_type() && chance.happens(0.7)) return garble_field(*reflection->MutableRepeatedMessage(&message, field, index), chance);
    if (field->message_type() && chance.happens(0.5)) {
      return reflection->AddMessage(&message, field)->CopyFrom(reflection->GetRepeatedMessage(message, field, index));
    }
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_STRING) {
      Bytes bytes = reflection->GetRepeatedString(message, field, index);
      garble_bytes(bytes, chance);
      return reflection->SetRepeatedString(&message, field, index, bytes);
    }
    reflection->SwapElements(&message, field, index, size - 1);
    return reflection->RemoveLast(&message, field);
  }
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return garble_field(*reflection->MutableMessage(&message, field), chance);
    case FieldDescriptor::CPPTYPE_STRING: {
      Bytes bytes = reflection->GetString(message, field);
      garble_bytes(bytes, chance);
      return reflection->SetString(&message, field, bytes);
    }
    case FieldDescriptor::CPPTYPE_UINT64:
      return reflection->SetUInt64(&message, field, garble_number(reflection->GetUInt64(message, field), chance));
    case FieldDescriptor::CPPTYPE_UINT32:
      return reflection->SetUInt32(&message, field, garble_number(reflection->GetUInt32(message, field), chance));
    case FieldDescriptor::CPPTYPE_ENUM:
      return reflection->SetEnumValue(&message, field, static_cast<int>(chance.below(8)));
    case FieldDescriptor::CPPTYPE_BOOL:
      return reflection->SetBool(&message, field, !reflection->GetBool(message, field));
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return reflection->SetDouble(&message, field, chance.among<double>({0, -1, 1e300, NAN, INFINITY}));
    default:
      return reflection->ClearField(&message, field);
  }
}

void garble(Packet& packet, Chance& chance) {
  const std::unique_ptr<Message> body = parse_body(packet);
  if (!body || chance.happens(0.1)) {
    auto frame = parse<pb::Frame>(packet.head);
    garble_field(frame, chance);
    packet.head = frame.SerializeAsString();
    return;
  }
  garble_field(*body, chance);
  Bytes bytes = body->SerializeAsString();
  if (chance.happens(0.1)) garble_bytes(bytes, chance);
  packet.body = share(std::move(bytes));
}

}  // namespace

void trace_packets(World& world) {
  world.fabric.tap = [&world](ServerId from, ServerId to, Lane, const Packet& packet) {
    const std::unique_ptr<Message> body = parse_body(packet);
    if (!body) return;
    google::protobuf::TextFormat::Printer printer;
    printer.SetSingleLineMode(true);
    printer.SetTruncateStringFieldLongerThan(packet.body->size() > 200 ? 12 : 80);
    std::string text;
    printer.PrintToString(*body, &text);
    std::map<ServerId, std::string> names;
    for (const Host& host : world.hosts) names[host.id] = host.name();
    world.timeline.trace("    {} > {} in epoch {}: {}", names[from], names[to], parse<pb::Frame>(packet.head).epoch(), text);
  };
}

void garble_packets(World& world) {
  Chance& chance = world.timeline.chance;
  const double share = chance.among({0.003, 0.01, 0.05});
  world.fabric.tap = [&world, &chance, share, trace = world.fabric.tap](ServerId from, ServerId to, Lane lane, Packet& packet) {
    if (trace) trace(from, to, lane, packet);
    if (!chance.happens(share)) return;
    world.timeline.count("network", "(fault) a garbled packet");
    garble(packet, chance);
  };
}

}  // namespace driftwell::sim
