#pragma once

#include "protocol/dissemination/anchor_requester.hpp"
#include "protocol/dissemination/conflict_forwarder.hpp"
#include "protocol/dissemination/load_control.hpp"
#include "protocol/dissemination/merge_detector.hpp"
#include "protocol/dissemination/notice_forwarder.hpp"
#include "protocol/dissemination/order_forwarder.hpp"
#include "protocol/dissemination/sector_exchange.hpp"
#include "protocol/dissemination/startup_exchange.hpp"
#include "protocol/dissemination/track_comparator.hpp"
#include "protocol/wire/gossip_codec.hpp"

namespace ridgeline::core::gossip {

/// The components that both the sending and the receiving side use.
struct GossipState {
  GossipState(const Context& node_context, SubjectTable& subject_table, OwnEmergency& own)
      : context(node_context),
        table(subject_table),
        window(context, table),
        sites(context, table),
        load(context),
        codec(node_context, context.code, window.get_size(), sectors.get_tables()),
        anchors(context, table, window, sites),
        startup(context, table, window, sites, load, contention, anchors),
        notices(context, table, own, sites, contention) {}

  GossipContext context;
  SubjectTable& table;
  ReportWindow window;
  SiteTable sites;
  LoadControl load;
  ContentionEstimator contention{context, sites};
  SectorExchange sectors{context, table, window, contention};
  MessageCodec codec;
  AnchorExchange anchors;
  MergeDetector merges{context, window, sites};
  AnchorRequester requester{context, window, sites, contention, merges};
  StartupExchange startup;
  NoticeForwarder notices;
  OrderForwarder orders{context, table.get_orders(), sites};
  ConflictForwarder conflicts{window};
  TrackComparator comparator{context, table, window};
  /// The request columns of nearby radios that lack more old reports than parity could serve.
  ColumnMask lagging_columns = 0;
  /// With which the last scan of the demand has asked for an extra frame.
  Priority priority = 0;
  /// The last own report that a neighbor has named as held.
  ReportIndex echoed_index = -1;
};

}  // namespace ridgeline::core::gossip
