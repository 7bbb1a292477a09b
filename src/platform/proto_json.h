// Protocol Buffers messages as JSON, for files that people handle and for the operator's API.
#pragma once

#include <google/protobuf/util/json_util.h>

#include <string>

#include "base/errors.h"

namespace driftwell {

inline std::string to_json(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.add_whitespace = true;
  options.preserve_proto_field_names = true;
  std::string text;
  DW_CHECK(google::protobuf::util::MessageToJsonString(message, &text, options).ok());
  return text;
}

enum class LaterFields { ignored, refused };

// Throws InputError.
template <class Message>
Message from_json(const std::string& text, LaterFields later_fields = LaterFields::ignored) {
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = later_fields == LaterFields::ignored;
  Message message;
  const auto status = google::protobuf::util::JsonStringToMessage(text, &message, options);
  if (!status.ok()) throw InputError("not a valid {}: {}", message.GetTypeName(), status.message().ToString());
  return message;
}

}  // namespace driftwell
