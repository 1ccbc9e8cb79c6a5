#pragma once

#include <map>

#include "protocol/log_messages.h"
#include "protocol/metadata.h"
#include "protocol/mutation.h"
#include "rpc/service.h"

namespace cirrus::storage {

// Stands in for the whole transaction system: a test decides what is appended, committed,
// delivered, discarded and trimmed.
class ScriptedLog {
 public:
  ScriptedLog(rpc::Transport& transport, const Address& address);

  // Each appends one version.
  Version append_mutations(const std::vector<MutationView>& mutations);
  Version append_delta(std::vector<MetadataChange> changes);

  // While commits are held, subscribers do not learn that the appended versions have committed.
  void hold_commits() { is_committing_ = false; }
  void resume_commits();

  // While it is paused, subscribers of `stream` receive only heartbeats.
  void pause_stream(StreamId stream, Version last_version) { limits_[stream] = last_version; }
  void resume_stream(StreamId stream) { limits_.erase(stream); }

  // Starts a generation that discards the versions above `recovery_version`.
  void recover(Version recovery_version);
  void trim_teams(Version version) { trim_version_ = version; }

  Version get_version() const { return version_; }
  const Metadata& get_metadata() const { return metadata_; }
  const ClusterView& get_view() const { return view_; }

 private:
  void add_generation(Version begin_version, Version recovery_version);
  Version append_payloads(const std::map<StreamId, Bytes>& payloads);
  StreamBatch read_batch(const SubscribeRequest& request) const;
  Task<> handle_subscribe(SubscribeRequest request, rpc::StreamWriter<StreamBatch> writer);
  Task<> append_empty_versions();

  RoleInstance instance_;
  ClusterView view_;
  Metadata metadata_;
  std::map<StreamId, std::map<Version, Bytes>> streams_;
  std::map<StreamId, Version> limits_;
  Version version_ = 0;
  Version committed_version_ = 0;
  Version trim_version_ = 0;
  bool is_committing_ = true;
  Condition changed_;
  TaskGroup tasks_;
  rpc::Service service_;
};

}  // namespace cirrus::storage
