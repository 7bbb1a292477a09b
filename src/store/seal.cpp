#include "store/seal.h"

namespace driftwell {
namespace {

// It leaves out what a holder sets by itself.
uint64_t sum_of_description(const SliceRecord& record) {
  ByteWriter all;
  all.put(record.info.slice);
  all.put(record.info.version);
  all.put(record.info.from);
  all.put(record.info.tally);
  all.put(record.info.box);
  if (record.parent) all.put(*record.parent);
  return checksum(all.take());
}

}  // namespace

void seal_with(const SummedPayload& payload, SliceRecord& record) {
  record.payload = payload.bytes;
  record.seal = payload.sum ^ sum_of_description(record);
}

uint64_t checksum_of_payload(const SliceRecord& record) {
  return record.seal ? *record.seal ^ sum_of_description(record) : checksum(*record.payload);
}

bool fits_its_seal(const SliceRecord& record) {
  return !record.seal || checksum(*record.payload) == checksum_of_payload(record);
}

}  // namespace driftwell
