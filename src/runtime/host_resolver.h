#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "runtime/address.h"
#include "runtime/future.h"
#include "runtime/task_group.h"

namespace cirrus {

// Keeps a slow or failed name server from preventing connections. An address has at most one lookup
// in flight. The lookup outlives its callers, so a late answer serves the next attempt.
class HostResolver {
 public:
  using Resolution = Result<std::vector<Address>>;  // At least one numeric address.
  using Lookup = std::function<Task<Resolution>(Address)>;

  HostResolver(Scheduler& scheduler, Lookup lookup)
      : lookup_(std::move(lookup)), tasks_(scheduler) {}

  // A connection attempt to one of a host's addresses. If it fails or is cancelled, later answers
  // list that address last, so that one which drops packets does not hide the others.
  class Attempt {
   public:
    Attempt(HostResolver& resolver, const Address& address, Address numeric_address)
        : failed_addresses_(resolver.entries_[address].failed_addresses),
          numeric_address_(std::move(numeric_address)) {}
    Attempt(const Attempt&) = delete;
    Attempt& operator=(const Attempt&) = delete;
    ~Attempt();

    void record_success() { has_succeeded_ = true; }

   private:
    std::vector<Address>& failed_addresses_;
    Address numeric_address_;
    bool has_succeeded_ = false;
  };

  // Returns a fresh answer, or the previous one if the lookup fails or is slow.
  Task<Resolution> resolve_address(Address address);

  // Repeats the lookup of `address` until a successful one does not list `numeric_address`.
  Task<> wait_for_address_change(Address address, Address numeric_address);

 private:
  struct Entry {
    std::vector<Address> addresses;         // The last successful answer.
    std::vector<Address> failed_addresses;  // Ordered by the time of their last failure.
    std::optional<Future<Status>> pending_lookup;
  };

  Task<> refresh_entry(Address address, Entry& entry);

  Lookup lookup_;
  std::map<Address, Entry> entries_;
  TaskGroup tasks_;
};

}  // namespace cirrus
