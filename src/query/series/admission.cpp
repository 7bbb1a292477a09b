#include "query/series/admission.h"

#include "query/series/params.h"
#include "query/series/states.h"
#include "store/wire.h"

namespace driftwell {

pb::SeriesOrders SeriesAdmission::answer(const pb::SeriesOrder& asked, const pb::ClusterConfig& config,
                                         const SeriesRooms& rooms, Instant now,
                                         const std::function<std::map<SeriesId, SeriesOrder>()>& book) {
  const auto series = std::make_shared<const pb::SeriesDefinition>(parse<pb::SeriesDefinition>(asked.definition()));
  SeriesOrder order{asked.state(), series, estimate_bytes(*series)};

  const std::lock_guard lock(mutex_);
  std::map<SeriesId, SeriesOrder> known = book();
  std::erase_if(reservations_, [&](const auto& entry) {
    return entry.second.until < now || !is_later(entry.second.order.state, known[entry.first].state);
  });
  for (const auto& [id, reservation] : reservations_) known[id] = reservation.order;
  std::vector<SeriesOrder> others;
  for (const auto& [id, other] : known) {
    if (other.definition && id != order.state.id()) others.push_back(other);
  }

  pb::SeriesOrders answer;
  try {
    // Equal requests that come at once get one order, so that the number in each answer can delete it.
    const SeriesOrder& twin = known[order.state.id()];
    const bool has_twin = twin.definition && twin.state.stage() != pb::SeriesState::FAILED &&
                          twin.state.serial() > asked.follows_serial();
    order.state = has_twin ? twin.state : admitted(config, rooms, others, order);
    reservations_[order.state.id()] = {order, now + series_params::kReservationLasts};
    *answer.mutable_to_admit()->mutable_state() = order.state;
  } catch (const HttpError& refusal) {
    answer.set_refusal_status(refusal.status);
    answer.set_refusal(refusal.what());
  }
  return answer;
}

}  // namespace driftwell
