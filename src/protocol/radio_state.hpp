#pragma once

#include "protocol/budget_guard.hpp"
#include "protocol/context.hpp"
#include "protocol/frame_link.hpp"
#include "protocol/gnss_clock.hpp"
#include "protocol/map_view.hpp"
#include "protocol/own_emergency.hpp"
#include "protocol/subject_table.hpp"

namespace ridgeline::core {

/// The components below dissemination. They keep every answer right whatever is delivered.
struct RadioState {
  RadioState(const Provisioning& provisioning, const Settings& settings, Platform& platform)
      : context(provisioning, settings, platform),
        clock(provisioning),
        budget(context),
        link(context, clock, budget),
        table(context),
        emergency(context, table),
        view(context, clock, table) {}

  Context context;
  GnssClock clock;
  BudgetGuard budget;
  FrameLink link;
  SubjectTable table;
  OwnEmergency emergency;
  MapView view;
};

}  // namespace ridgeline::core
