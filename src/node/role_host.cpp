#include "node/role_host.h"

#include <algorithm>

#include "base/probe.h"
#include "roles/commit_proxy/commit_proxy.h"
#include "roles/distributor/distributor.h"
#include "roles/rate_limiter/rate_limiter.h"
#include "roles/read_version_proxy/read_version_proxy.h"
#include "roles/resolver/resolver.h"
#include "roles/sequencer/sequencer.h"

namespace cirrus::node {
namespace {

bool is_recruited_kind(RoleKind kind) {
  return kind == RoleKind::sequencer || kind == RoleKind::commit_proxy ||
         kind == RoleKind::resolver;
}

std::map<rpc::ServiceId, RoleKind> find_listed_roles(const ClusterView& view, NodeId node) {
  std::map<rpc::ServiceId, RoleKind> roles;
  for (const RoleInstance& proxy : view.read_version_proxies) {
    if (proxy.node.id == node) roles[proxy.service] = RoleKind::read_version_proxy;
  }
  if (view.distributor.has_value() && view.distributor->node.id == node) {
    roles[view.distributor->service] = RoleKind::distributor;
  }
  if (view.rate_limiter.has_value() && view.rate_limiter->node.id == node) {
    roles[view.rate_limiter->service] = RoleKind::rate_limiter;
  }
  return roles;
}

}  // namespace

RoleHost::RoleHost(RoleContext context, const RoleOptions& options,
                   GenerationId recorded_generation)
    : context_(context),
      options_(options),
      published_generation_(recorded_generation),
      newest_generation_(recorded_generation),
      tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(follow_views());
}

Status RoleHost::recruit_role(const RecruitRoleRequest& request) {
  const auto& [kind, instance, layout] = request;
  const GenerationId generation = layout.generation.id;
  if (instance.node.id != context_.node.id) {
    return make_error(ErrorCode::unknown_service, "node {:x} has been replaced by node {:x}",
                      instance.node.id, context_.node.id);
  }
  if (!is_recruited_kind(kind) || instance.service < rpc::kFirstRandomServiceId) {
    return make_error(ErrorCode::invalid_argument, "cannot recruit a {} as service {:x}",
                      get_role_name(kind), instance.service);
  }
  if (roles_.contains(instance.service)) return {};
  // A role of a published generation that started afresh would have lost its state.
  if (generation <= published_generation_ || generation < newest_generation_) {
    CIRRUS_PROBE("a node refuses a recruitment for an old generation");
    return make_error(ErrorCode::generation_ended, "generation {} is not newer than generation {}",
                      generation, newest_generation_);
  }

  end_roles_before(generation);
  std::unique_ptr<Role> role;
  if (kind == RoleKind::sequencer) {
    role = start_sequencer(context_, *options_.sequencer, layout);
  } else if (kind == RoleKind::commit_proxy) {
    role = start_commit_proxy(context_, *options_.commit_proxy, instance.service, layout);
  } else {
    role = start_resolver(context_, *options_.resolver, instance.service, layout);
  }
  add_role(kind, generation, instance.service, std::move(role));
  return {};
}

std::vector<const Role*> RoleHost::get_roles() const {
  std::vector<const Role*> roles;
  roles.reserve(roles_.size());
  for (const auto& [service, hosted] : roles_) roles.push_back(hosted.role.get());
  return roles;
}

Task<> RoleHost::follow_views() {
  while (true) {
    if (context_.views.get() != nullptr) apply_view(*context_.views.get());
    co_await context_.views.wait_for_change();
  }
}

void RoleHost::apply_view(const ClusterView& view) {
  const GenerationId generation = view.get_generation().id;
  published_generation_ = std::max(published_generation_, generation);
  end_roles_before(generation);

  const std::map<rpc::ServiceId, RoleKind> listed_roles = find_listed_roles(view, context_.node.id);
  std::erase_if(roles_, [&](const auto& entry) {
    return !is_recruited_kind(entry.second.kind) && !listed_roles.contains(entry.first);
  });
  for (const auto& [service, kind] : listed_roles) {
    if (!roles_.contains(service)) {
      add_role(kind, generation, service, start_listed_role(kind, service));
    }
  }
  context_.health_changed.notify_all();
}

// A recruitment ends only recruited roles: the listed ones run for as long as the view lists them.
void RoleHost::end_roles_before(GenerationId generation) {
  newest_generation_ = std::max(newest_generation_, generation);
  std::erase_if(roles_, [&](const auto& entry) {
    const HostedRole& hosted = entry.second;
    return hosted.generation <
           (is_recruited_kind(hosted.kind) ? newest_generation_ : published_generation_);
  });
}

void RoleHost::add_role(RoleKind kind, GenerationId generation, rpc::ServiceId service,
                        std::unique_ptr<Role> role) {
  context_.runtime.log(Severity::info, "role_started", "{} of generation {}", get_role_name(kind),
                       generation);
  roles_[service] = {kind, generation, std::move(role)};
  context_.health_changed.notify_all();
}

std::unique_ptr<Role> RoleHost::start_listed_role(RoleKind kind, rpc::ServiceId service) {
  if (kind == RoleKind::distributor) {
    return start_distributor(context_, *options_.distributor, service);
  }
  if (kind == RoleKind::rate_limiter) {
    return start_rate_limiter(context_, *options_.rate_limiter, service);
  }
  return start_read_version_proxy(context_, *options_.read_version_proxy, service);
}

}  // namespace cirrus::node
