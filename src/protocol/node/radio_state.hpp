#pragma once

#include "protocol/orders/order_store.hpp"
#include "protocol/platform/budget_guard.hpp"
#include "protocol/platform/gnss_clock.hpp"
#include "protocol/state/map_view.hpp"
#include "protocol/state/own_emergency.hpp"
#include "protocol/state/subject_table.hpp"
#include "protocol/tracking/context.hpp"
#include "protocol/wire/frame_link.hpp"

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
  OrderStore order_store{context, table.get_orders()};
};

}  // namespace ridgeline::core
