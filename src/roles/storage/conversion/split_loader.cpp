#include "roles/storage/conversion/split_loader.h"

namespace cirrus::conversion {

Status SplitLoader::begin(BytesView end_key) {
  end_key_ = end_key;
  return discard();
}

Status SplitLoader::add_rows(const KeyValueList& rows) {
  if (rows.empty()) return {};
  if (!engines_.has_value()) {
    store_.begin_load();
    engines_ = *store_.get_engines();
  }
  if (engines_->source == nullptr) return add_to_engine(engines_->target.get(), rows);
  if (rows.begin()->key >= engines_->boundary) return add_to_engine(engines_->source.get(), rows);
  KeyValueList target_rows;
  KeyValueList source_rows;
  for (const KeyValueView& row : rows)
    (row.key < engines_->boundary ? target_rows : source_rows).push_back(row);
  CIRRUS_RETURN_IF_ERROR(add_to_engine(engines_->target.get(), target_rows));
  return source_rows.empty() ? Status() : add_to_engine(engines_->source.get(), source_rows);
}

Status SplitLoader::add_to_engine(Engine* engine, const KeyValueList& rows) {
  RangeLoader& loader = engine->get_range_loader(index_);
  if (std::ranges::count(loaders_, &loader) == 0) {
    loaders_.push_back(&loader);
    CIRRUS_RETURN_IF_ERROR(loader.begin(end_key_));
  }
  return loader.add_rows(rows);
}

Status SplitLoader::commit() {
  CIRRUS_RETURN_IF_ERROR(store_.commit_load(loaders_));
  end_load();
  return {};
}

Status SplitLoader::discard() {
  Status first_failure;
  for (RangeLoader* loader : loaders_) {
    const Status status = loader->discard();
    if (first_failure.is_ok()) first_failure = status;
  }
  end_load();
  return first_failure;
}

void SplitLoader::end_load() {
  loaders_.clear();
  if (std::exchange(engines_, std::nullopt).has_value()) store_.end_load();
}

}  // namespace cirrus::conversion
