#include "node/role_options.h"

#include "node/session_options.h"
#include "roles/backup/backup_options.h"
#include "roles/commit_proxy/commit_proxy.h"
#include "roles/controller/controller.h"
#include "roles/coordinator/coordinator.h"
#include "roles/distributor/distributor.h"
#include "roles/log/log.h"
#include "roles/rate_limiter/rate_limiter.h"
#include "roles/read_version_proxy/read_version_proxy.h"
#include "roles/resolver/resolver.h"
#include "roles/sequencer/sequencer.h"
#include "roles/storage/storage.h"

namespace cirrus {

RoleOptions::RoleOptions() = default;
RoleOptions::RoleOptions(const RoleOptions& other) = default;
RoleOptions& RoleOptions::operator=(const RoleOptions& other) = default;
RoleOptions::~RoleOptions() = default;

}  // namespace cirrus
