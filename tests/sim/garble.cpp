#include "tests/sim/garble.h"

namespace driftwell::sim {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

uint64_t garble_number(uint64_t number, Chance& chance) {
  return chance.among<uint64_t>({0, number + 1, number - 1, number + 5, chance.below(20), chance.bits(), UINT64_MAX});
}

void garble_element(Message& message, const FieldDescriptor* field, Chance& chance) {
  const auto* reflection = message.GetReflection();
  const int size = reflection->FieldSize(message, field);
  if (size == 0) return;
  const auto index = static_cast<int>(chance.below(size));
  if (field->message_type() && chance.happens(0.7))
    return garble_field(*reflection->MutableRepeatedMessage(&message, field, index), chance);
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

}  // namespace

void garble_bytes(Bytes& bytes, Chance& chance) {
  constexpr size_t kHeaderBytes = 64;  // Counts and sizes tend to come first.
  if (bytes.empty() || chance.happens(0.1)) return bytes.resize(chance.below(bytes.size() + 9));
  for (uint64_t changes = chance.between(1, 3); changes > 0; --changes) {
    char& byte = bytes[chance.below(chance.happens(0.4) ? std::min(kHeaderBytes, bytes.size()) : bytes.size())];
    byte = static_cast<char>(
        chance.among<uint64_t>({0, 0xff, 0x7f, chance.bits(), byte + 1ULL, byte ^ 1ULL << chance.below(8)}));
  }
}

void garble_field(Message& message, Chance& chance) {
  if (message.GetDescriptor()->field_count() == 0) return;
  const auto* reflection = message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection->ListFields(message, &fields);
  if (fields.empty() || chance.happens(0.1)) {
    fields = {message.GetDescriptor()->field(static_cast<int>(chance.below(message.GetDescriptor()->field_count())))};
  }
  const FieldDescriptor* field = chance.among(fields);
  if (chance.happens(0.08)) return reflection->ClearField(&message, field);
  if (field->is_repeated()) return garble_element(message, field, chance);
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

}  // namespace driftwell::sim
