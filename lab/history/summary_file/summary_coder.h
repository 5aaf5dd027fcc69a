// The parts of a summary that grow with the run, in format version 3. Nothing is lost or rounded.
#pragma once

#include "history/summary.h"
#include "history/summary_file/number_columns.h"
#include "history/summary_file/row_coder.h"

namespace twinrender {

/// Stores the players and the histograms of summary in columns and bits, or loads them from there. It reorders the
/// players.
void code_summary(HistorySummary& summary, NumberColumns& columns, BitCoder& bits);

}  // namespace twinrender
