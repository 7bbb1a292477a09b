#include "query/answers/marks.h"

#include <utility>

#include "query/answers/arrays.h"
#include "query/answers/image.h"
#include "query/records.h"

namespace driftwell {
namespace {

using Inserter = Bytes (*)(ByteView start_of_file, ByteView addition);

void insert_into_body(HttpResponse& response, Inserter insert, const Bytes& addition) {
  if (!response.stream) {
    const SharedBytes body = response.shared_body ? std::exchange(response.shared_body, nullptr)
                                                  : std::make_shared<const Bytes>(std::exchange(response.body, {}));
    response.stream = [body](const BodySink& sink) { sink(*body); };
    response.stream_bytes = body->size();
    response.held_bytes += body->size();
  }
  if (response.stream_bytes) *response.stream_bytes += addition.size();
  response.stream = [insert, addition, unmarked = std::move(response.stream)](const BodySink& sink) {
    constexpr size_t kLongestHeader = 1 << 17;
    bool is_first = true;
    unmarked([&](ByteView piece) {
      if (std::exchange(is_first, false)) {
        const ByteView start = piece.substr(0, kLongestHeader);
        sink(insert(start, addition));
        piece.remove_prefix(start.size());
      }
      if (!piece.empty()) sink(piece);
    });
  };
}

Bytes png_mark(const pb::Standing& standing) { return png_text_chunk("Warning", snapshot_mark(standing)); }

}  // namespace

void mark(HttpResponse& response, const pb::Standing& standing) {
  if (is_sound(standing)) return;
  response.headers["Driftwell-Standing"] = standing_name(standing);
  response.headers["Driftwell-Warning"] = standing.why();
  if (response.content_type == "image/png") insert_into_body(response, with_png_chunk, png_mark(standing));
  if (response.content_type == "application/x-npy") {
    insert_into_body(response, with_npy_comment, npy_comment(snapshot_mark(standing)));
  }
}

Bytes marked_png(ByteView png, const pb::Standing& standing) {
  return is_sound(standing) ? Bytes(png) : with_png_chunk(png, png_mark(standing));
}

}  // namespace driftwell
