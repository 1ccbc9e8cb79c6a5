#include "node/elector.h"

#include <algorithm>

#include "base/backoff.h"
#include "protocol/link_messages.h"

namespace cirrus::node {
namespace {

constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 250ms;

uint64_t get_controller_id(const Campaign& campaign) {
  return campaign.get_controller().has_value() ? campaign.get_controller()->id : 0;
}

}  // namespace

Elector::Elector(rpc::Transport& transport, const Address& address,
                 std::vector<Address> coordinators, Duration lease)
    : transport_(transport),
      runtime_(transport.get_runtime()),
      address_(address),
      lease_(lease),
      counter_(std::move(coordinators)),
      campaign_(runtime_.get_random(), address, lease),
      tasks_(runtime_.get_scheduler()) {
  tasks_.spawn(run_campaign());
}

void Elector::add_contact(const Address& address) {
  counter_.add_contact(address);
  request_update();
}

void Elector::limit_term_lease(Duration lease) {
  const Duration previous_lease = std::exchange(term_lease_, std::min(lease, lease_));
  if (term_lease_ != previous_lease && campaign_.is_elected()) request_update();
}

void Elector::set_penalty(std::optional<uint32_t> penalty) {
  campaign_.set_penalty(penalty);
  request_update();
}

void Elector::resign() {
  campaign_.resign(runtime_.get_time());
  request_update();
}

void Elector::request_update() {
  is_update_needed_ = true;
  update_needed_.notify_all();
}

Task<> Elector::watch_coordinator(Address address, Watch& watch) {
  for (uint32_t failure_count = 0;; ++failure_count) {
    watch.id = draw_identifier(runtime_.get_random());
    rpc::Stream<ElectionState> stream = transport_.open_stream(
        {address, kCoordinatorService}, WatchElectionRequest{watch.id, address_});
    send_candidacy(address, watch, false);
    while (watch.id != 0) {
      Result<ElectionState> state = co_await stream.read_next();
      if (state.is_ok()) {
        failure_count = 0;
      } else {
        watch.id = 0;
      }
      counter_.record_answer(address, std::move(state));
      request_update();
    }
    co_await sleep_for(apply_backoff(kMinRetryDelay, failure_count, kMaxRetryDelay));
  }
}

Task<> Elector::run_campaign() {
  std::optional<Candidacy> sent_candidacy;
  uint64_t controller_id = 0;
  Duration sent_lease{};
  Instant renewal_time;
  while (true) {
    const bool has_news = std::exchange(is_update_needed_, false);
    const Instant now = runtime_.get_time();
    update_watches();
    campaign_.update(counter_, now);

    const bool is_renewal_due =
        std::exchange(sent_lease, get_lease()) != get_lease() || now >= renewal_time;
    if (is_renewal_due) renewal_time = now + get_lease() / kRenewalsPerLease;
    const std::optional<Candidacy> candidacy = campaign_.get_candidacy();
    if (candidacy != sent_candidacy || (is_renewal_due && candidacy.has_value())) {
      const bool is_renewal = std::exchange(sent_candidacy, candidacy) == candidacy;
      for (const auto& [address, watch] : watches_) send_candidacy(address, watch, is_renewal);
    }
    if (has_news || controller_id != get_controller_id(campaign_)) changed_.notify_all();
    controller_id = get_controller_id(campaign_);
    if (!is_update_needed_) co_await update_needed_.wait(renewal_time - now);
  }
}

void Elector::update_watches() {
  const std::set<Address>& contacts = counter_.get_contacts();
  std::erase_if(watches_, [&](const auto& entry) { return !contacts.contains(entry.first); });
  for (const Address& address : contacts) {
    const auto [entry, is_new] = watches_.try_emplace(address, runtime_.get_scheduler());
    if (is_new) entry->second.task.spawn(watch_coordinator(address, entry->second));
  }
}

void Elector::send_candidacy(const Address& address, const Watch& watch, bool is_renewal) {
  if (watch.id == 0) return;
  CampaignMessage message{watch.id, campaign_.get_candidacy(), get_lease()};
  if (message.candidacy.has_value() && !is_renewal) message.padding.resize(kLargePacketBytes);
  transport_.send({address, kCoordinatorService}, message);
}

}  // namespace cirrus::node
