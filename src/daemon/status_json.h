// The JSON form of node_status.h. Keys are the member names, and durations are seconds.
#pragma once

#include <nlohmann/json.hpp>

#include "daemon/node_status.h"

namespace twinrender {

void to_json(nlohmann::json& json, const LogicStatus& status);
void from_json(const nlohmann::json& json, LogicStatus& status);
void to_json(nlohmann::json& json, const EdgeStatus& status);
void from_json(const nlohmann::json& json, EdgeStatus& status);
void to_json(nlohmann::json& json, const NodeCondition& condition);
void to_json(nlohmann::json& json, const Member& member);
void from_json(const nlohmann::json& json, Member& member);
void to_json(nlohmann::json& json, const AttemptSummary& summary);

/// Returns one line. Text from clients that is not UTF-8 gets replacement characters.
[[nodiscard]] std::string format_json(const nlohmann::json& json);

}  // namespace twinrender
