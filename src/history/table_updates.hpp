#pragma once

#include <span>

#include "history/schema.hpp"

namespace ridgeline::history {

/// Requires an open transaction. Returns false if the database lacks earlier batches of the
/// recording. It then stores the rest of their period without positions.
bool append_batches(SQLite::Database& database, std::span<const Batch> batches);

/// Deletes the positions and zones of the oldest closed period that has any, in one transaction.
/// Returns false if there is none.
bool delete_oldest_positions(SQLite::Database& database);

}  // namespace ridgeline::history
