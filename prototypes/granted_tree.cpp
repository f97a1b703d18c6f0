#include <nlohmann/json.hpp>
#include "base.hpp"
using Us = std::int64_t;
constexpr Us NEVER = 1LL << 60;
constexpr int NONE = -1;
enum Kind { UP, GATHER, SPREAD, REQUEST, EXTRA };
struct Label {
  int size = -1, root = NONE;
  bool operator>(const Label& o) const { return size != o.size ? size > o.size : root > o.root; }
};
struct Msg {
  std::uint32_t token = 0;
  Kind kind;
  int sender, cycle, depth = 0, parent = NONE, reach = 0, height = 0, target = NONE;
  Label label;
  bool is_relay = false, want_block = false, want_gather = false, more = false, handoff = false;
  int degree = 0, size = 1, total = 0;
  bool is_block = true;
  int mask = 0, index = NONE;
  std::vector<std::array<int, 3>> grants;
  std::vector<StepEntry> steps;
  std::vector<AnchorEntry> anchors;
  std::vector<NeedEntry> needs;
};
Msg store[1 << 13];
std::uint32_t counter = 0;
struct Peer {
  Us joined = 0;
  float margin = 0;
  int heard = -99, spread = -99, gathered = -99, child = -99, named = -99, depth = 0, reach = 0,
      root = NONE, degree = 0, uplinks = 0;
  bool is_relay = false;
  short index = -1, size = 1, gcycle = -99, gindex = 0, gsize = 0;
  std::vector<short> items;
};

struct N : Node {
  Context cx;
  GnssClock clock;
  SubjectTable table;
  MapView view;
  SampleFilter filter;
  Observation obs;
  const Schedule& S;
  int me, n, round_s, shards;
  std::vector<Peer> peers;
  std::vector<int> senders;
  std::vector<int> echo_s;
  int cycle = -1, parent = NONE, depth = 0, H = 0, reach = 0, lease = -99, block_cycle = -99,
      attempts = 0, degree = 0, bursts = 0, next_root = NONE, pulls = 0;
  bool is_root = false, relay = false, sent_spread = false, sent_gather = false, acked = false,
       gather_reply = false, listening = false, handoff = false;
  std::vector<int> missed;  // per shard: block missed
  Label label;
  Us t0 = 0, tend = 0, troot = 0, tick = 0, busy = 0, now = 0, off = 0;
  Us at_uplink = NEVER, at_cycle = NEVER, at_gather = NEVER, at_spread = NEVER, at_request = NEVER,
     at_extra = NEVER;
  bool lostc[32] = {}, racing = false;
  const char* why = "";
  N(const Provisioning& p, const Settings& s, Platform& h)
      : cx(p, s, h),
        clock(cx.provisioning),
        table(cx),
        view(cx, clock, table),
        filter(cx),
        S(cx.schedule),
        me(p.radio_id),
        n(p.radio_count),
        round_s(S.get_round_s()),
        shards(S.get_shard_count()),
        peers(n),
        echo_s(n, -1),
        missed(shards) {}
  Us rnd(double ms) { return Us(cx.draw_share() * ms * 1000); }
  double scale() const {
    return (30 + S.get_shard_size(0) * 0.36) / 78 * 20000 / cx.provisioning.radio.bitrate_bps;
  }
  Us ms(double v) const { return Us(v * 1000 * scale()); }
  Us air(int b) const { return get_airtime_us(cx.provisioning.radio, b); }
  void handle_boot(LocalTimeUs t) override { tick = NEVER; }
  void handle_gnss_sample(LocalTimeUs t, const GnssSample& s, bool ab) override {
    auto u = clock.update(s);
    if (u == GnssClock::Update::refused) return;
    off = clock.get_time_us(t) - t;
    now = t + off;
    int ts = s.unix_time_s - cx.provisioning.incident_start_unix_s;
    if (!listening) {
      listening = true;
      cx.platform.set_listening(true);
    }
    g_now = ts;
    tick = ts * 1000000LL + 993000;
    if (filter.add_sample(ts, s, ab) && ts % S.get_cycle_s() == 0) {
      obs = filter.get_observation();
      int c = ts / S.get_cycle_s();
      if (S.get_shard(me) == c % shards)
        at_uplink =
            S.get_uplink_slot(c, me).start_us - 1200 - S.get_overhang_us(S.get_uplink_slot(c, me));
      at_cycle = S.get_slot(c, SlotKind::relay, 0).start_us;
      roll(c);
    }
  }
  void handle_sync_result(LocalTimeUs, bool d) override { view.finish_commit(d); }
  void handle_emergency(LocalTimeUs, bool) override {}
  void get_view(LocalTimeUs t, std::span<MapEntry> e) const override { view.get_view(t, e); }
  bool is_relay() const override { return relay; }
  LocalTimeUs get_next_timeout() const override {
    Us t = std::min(
        {tick, at_uplink, at_cycle, at_gather, at_spread, at_request, at_extra, at_slot, at_reply});
    return t == NEVER ? no_timeout : std::max(t, now) - off;
  }
  ItemMask& Q(int s, Queue q) { return table[s].get_queued(q); }
  ItemMask usable(int s) {
    auto& x = table[s];
    ItemMask m = x.track.confirmed_time_s >= 0 ? anchor_bit : 0;
    for (int k = 0; k < log_depth; ++k)
      if ((x.logged >> k & 1) && x.log_time_s - k * round_s <= x.track.confirmed_time_s)
        m |= 1 << k;
    return m;
  }
  bool aboard() { return obs.motion > 1; }
  // ---- cycle
  void roll(int c) {
    if (cycle >= 0) lostc[cycle % 32] = missed[cycle % shards] = block_cycle != cycle;
    for (int s = 0; s < n; ++s) {
      auto& x = table[s];
      if (!(x.queued[0] | x.queued[1] | x.queued[2] | x.queued[3])) continue;
      ItemMask u = usable(s);
      Q(s, Queue::spread) &= relay ? ~x.late : ~u;
      x.late = 0;
      if (is_root) Q(s, Queue::gather) &= ~u;
      if (s != me) {
        if (acked) Q(s, Queue::gather) &= ~Q(s, Queue::repeat);
        if (!relay && block_cycle == cycle && x.log_time_s < (c - shards) * S.get_cycle_s())
          Q(s, Queue::gather) = 0;
        if (!relay) Q(s, Queue::gather) &= ~anchor_bit;
      }
      Q(s, Queue::repeat) = 0;
      if (!relay) Q(s, Queue::repair) = 0;
    }
    cycle = c;
    acked = sent_spread = sent_gather = gather_reply = racing = handoff = false;
    attempts = bursts = pulls = 0;
    at_gather = at_spread = at_request = at_extra = at_slot = NEVER;
    covered = false;
    fetches = 0;
    fetch_for = grant_for = NONE;
  }
  double link_cost(int p) {
    double m = peers[p].margin;
    return std::max(0.0, O(weak, 8) - m) * O(weakc, 0.25);
  }
  void choose_parent() {
    if (is_root) {
      parent = NONE;
      depth = 0;
      return;
    }
    int best = NONE;
    double bc = 1e9;
    int stale = O(stale, 4);
    std::erase_if(senders,
                  [&](int p) { return peers[p].spread < cycle - 7 && peers[p].child < cycle - 7; });
    for (int p : senders) {
      auto& x = peers[p];
      if (x.spread < cycle - (p == parent  ? stale
                              : x.is_relay ? 2
                                           : 1) ||
          x.root != label.root || (p != parent && x.child >= cycle - 3))
        continue;
      if (relay && p != parent && index != NONE && x.index > index && x.index < index + span)
        continue;
      double c = link_cost(p) + (x.is_relay || p == parent ? 0 : O(newc, 4)) -
                 (p == parent ? O(stick, 0.7) : 0) - (x.reach > x.depth ? O(backc, 1.0) : 0) -
                 x.degree * O(degc, 0.004) + is_driving(table[p].track.motion) * O(carc, 1.5);
      if (p == parent) c += std::max(0, cycle - 2 - x.spread) * O(agec, 1);
      c += x.depth * (relay ? O(rdepth, 1) : O(ldepth, 0.1));
      if (!relay && p == parent) c += O(stick, 0.7);
      if (c < bc) bc = c, best = p;
    }
    if (best != NONE) {
      if (relay && best != parent) count("switch");
      parent = best;
      depth = peers[best].depth + 1;
    } else if (block_cycle < cycle - 3)
      parent = NONE;
  }
  int index = NONE, span = 1, total = 1, grant_cycle = -99, children_size = 1;
  Us sslot_us = 0, slot_us = 0, tc = 0, gather_end = 0, spread_end = 0, at_slot = NEVER;
  bool covered = false;
  int fetch_for = NONE, grant_for = NONE;
  bool is_kid(int p) { return peers[p].child >= cycle - O(kid, 4) && p != parent; }
  void start_cycle() {
    t0 = now + 2000;
    tend = (cycle + 1) * S.get_cycle_s() * 1000000LL - 2000;
    relay = is_root || lease >= cycle;
    choose_parent();
    if (cycle % shards == 0) {
      degree = 0;
      for (auto& p : peers) degree += p.heard >= cycle - 2 * shards && p.margin >= 3;
    }
    if (relay) count("relays");
    if (is_root) count("roots");
    double f = std::min<double>(
        1, (tend - t0) * O(share, 0.82) / (total * (ms(O(slot, 54)) + ms(O(sslot, 84)))));
    slot_us = ms(O(slot, 54)) * f;
    sslot_us = ms(O(sslot, 84)) * f;
    tc = t0 + total * (slot_us + sslot_us);
    if (!relay || grant_cycle < cycle - O(gage, 3) || index >= total) index = NONE;
    if (is_root) index = 0;
    gather_end = spread_end = 0;
    if (is_root && total == 1) t0 += rnd(1500), tc = t0 + slot_us + sslot_us;
    if (index != NONE) {
      at_gather = t0 + (total - 1 - index) * slot_us;
      gather_end = at_gather + slot_us;
      at_slot = t0 + total * slot_us + index * sslot_us;
      spread_end = at_slot + sslot_us;
    } else if (relay)
      count("nogrant");
    if (!is_root)
      at_request =
          relay && parent != NONE ? tc + depth * ms(O(hop, 25)) + rnd(100) : listener_time();
    probe();
  }
  Us listener_time() {
    Us a = std::max(now, tc + ms(O(lwait, 250)));
    if (parent == NONE) a = std::max(now, t0);
    return a + rnd(std::max<Us>(0, tend - a) / 1000.0 * O(lspan, 0.5));
  }
  void probe() {  // a neighbor whose reports are not in the blocks
    if (block_cycle < cycle - 2) return;
    float best = -99;
    int cnt = 0;
    for (int s = cycle % shards; s < n; s += shards) {
      auto& p = peers[s];
      if (s != me && p.heard == cycle && p.uplinks >= 3 && p.margin >= O(pmargin, 2) &&
          echo_s[s] < cycle * S.get_cycle_s() - O(prounds, 2) * round_s &&
          !missed[cycle % shards] && !lostc[(cycle + 32 - 2 * shards) % 32])
        best = std::max(best, p.margin), ++cnt;
    }
    probe_margin = cnt ? best : -99;
  }
  float probe_margin = -99;
  void race(double quality_db, const char* w) {
    if (at_spread != NEVER) return;
    at_spread = std::max(now, tc) + 3000 +
                (relay ? rnd(25)
                       : ms(30) + ms(O(racedb, 10)) * (25 - std::clamp(quality_db, 0.0, 25.0)) +
                             aboard() * ms(150) + rnd(O(racej, 80) * scale()));
    racing = true;
    why = w;
  }
  // ---- sending
  void emit(Msg& m, int bytes, Us start, const char* name, PurposeBytes pb = {}) {
    m.sender = me;
    m.cycle = cycle;
    m.token = std::uint32_t(mix_bits(++counter)) << 13 | counter % (1 << 13);
    store[counter % (1 << 13)] = m;
    std::uint8_t buf[256] = {};
    memcpy(buf, &m.token, 4);
    PurposeBytes p{};
    p[1] = bytes;
    cx.platform.transmit({start - off, {buf, size_t(bytes)}, 0, m.kind != UP, p});
    busy = start + air(bytes) + 1100;
    count(name, bytes + 7);
    tokens -= air(bytes);
    if (pb[4] > 0) count("(anch)", pb[4]);
    if (pb[5] > 0) count("(rep)", pb[5]);
    if (m.kind != UP && now >= O(tr, 1e9) * 1e6 && now < (O(tr, 1e9) + O(trn, 10)) * 1e6) {
      auto pos = g_scenario->get_track_state(me, now / 1000000).position_m;
      fprintf(stderr,
              "%.3f %3d (%5.0f,%5.0f) %-7s d%d p%d i%d/%d root%d/%d t%d %s st%zu an%zu nd%zu B%d\n",
              now / 1e6, me, pos.east, pos.north, name, m.depth, m.parent, index, total, label.root,
              label.size, m.target, relay ? "R" : "", m.steps.size(), m.anchors.size(),
              m.needs.size(), bytes + 7);
    }
  }
  double tokens = 1.5e6;
  Us filled = 0;
  int allowed() {
    if (filled) tokens = std::min(1.5e6, tokens + (now - filled) * 0.07);
    filled = now;
    return int((tokens - 20000) * cx.provisioning.radio.bitrate_bps / 8e6) - 7;
  }
  void send_uplink() {
    ReportInput in;
    in.observation = obs;
    auto& own = table[me];
    ItemMask un = Q(me, Queue::gather);
    if (obs.motion) {
      int live = 0, ab = 0;
      for (int s = 0; s < n; ++s)
        if (table[s].track.confirmed_time_s > obs.time_s - 60)
          ++live, ab += table[s].track.motion != 0;
      in.load_level =
          cx.is_large() ? get_load_level(cx, n / 2, n) + 1 : get_load_level(cx, ab, live);
    }
    in.is_anchor_required =
        (un & anchor_bit) || (un & 7) == 7 || (Q(me, Queue::repair) & anchor_bit);
    auto u = make_report(cx, own.track, in);
    if (!u) return;
    Msg m;
    m.kind = UP;
    std::uint8_t buf[64];
    int size;
    if (u->anchor) {
      table.merge_anchor(me, *u->anchor);
      Q(me, Queue::gather) = anchor_bit;
      Q(me, Queue::spread) = anchor_bit;
      m.anchors.push_back({RadioId(me), own.track});
    } else {
      table.merge_step(me, obs.time_s, u->step);
      own.queue_news(1);
      m.steps.push_back(table.make_step_entry(me, 0, cycle));
      for (int k = 1; k < 3; ++k)
        if ((Q(me, Queue::gather) | Q(me, Queue::repair)) & own.logged & (1 << k))
          m.steps.push_back(table.make_step_entry(me, k, cycle));
    }
    Q(me, Queue::repair) = 0;
    cx.platform.log_report(cx.model.get_fix(own.track), obs.time_s);
    if (!relay && parent != NONE && peers[parent].named < cycle - O(rename, 3) &&
        !(peers[parent].reach > peers[parent].depth))
      m.parent = parent;
    if (!relay && parent != NONE) {
      Msg q;
      list_needs(q, 2000);
      std::vector<int> per(shards);
      for (auto& nd : q.needs)
        if (nd.kind == NeedKind::steps && nd.step_mask) per[S.get_shard(nd.subject)]++;
      for (int a = 1; a <= 3 * shards; ++a) {
        int c = cycle - a;
        if (c < 0) break;
        int lack = 0, ts = c * S.get_cycle_s();
        for (int s = c % shards; s < n; s += shards) {
          auto& x = table[s];
          lack += s != me && x.track.confirmed_time_s < ts &&
                  x.track.confirmed_time_s >= ts - 2 * round_s &&
                  !(x.logged & table.get_step_bit(x, ts)) && (echo_s[s] >= ts || lostc[c % 32]);
        }
        if (lack >= O(masklack, 5)) m.mask |= 1 << a;
      }
      if (!m.mask) {
        std::erase_if(q.needs, [&](auto& nd) { return !table[nd.subject].has_gap(); });
        std::sort(q.needs.begin(), q.needs.end(), [&](auto& a, auto& b) {
          return table[a.subject].track.confirmed_time_s < table[b.subject].track.confirmed_time_s;
        });
        q.needs.resize(std::min<size_t>(q.needs.size(), 3));
        m.needs = q.needs;
      }
      if (m.mask || m.needs.size()) m.parent = parent;
    }
    Slot slot = S.get_uplink_slot(cycle, me);
    int cap = S.get_capacity_bytes(slot, S.get_guard_us()) - 4;
    for (;;) {
      RangeEncoder e(buf);
      auto rm = u->anchor ? ReportModel::for_uplink_anchor(cx.settings.error_bound_m)
                          : ReportModel::for_uplink(cx.settings.error_bound_m);
      bool a = u->anchor.has_value();
      e.code_flag(32, a);
      if (a)
        rm.code_anchor(e, m.anchors[0].track);
      else {
        for (size_t k = 0; k < m.steps.size(); ++k) {
          rm.code_step(e, m.steps[k].step);
          bool more = k + 1 < m.steps.size();
          e.code_flag(8, more);
        }
      }
      bool hp = m.parent != NONE;
      e.code_flag(16, hp);
      if (hp) {
        e.code_uniform(n, m.parent);
        for (int a = 1; a <= 3 * shards; ++a) {
          bool b = m.mask >> a & 1;
          e.code_flag(2 * shards, b);
        }
        for (auto& nd : m.needs) e.code_uniform(n * 8, nd.subject * 8 + 5);
      }
      size = e.finish();
      if (size <= cap) break;
      if (m.needs.size())
        m.needs.pop_back();
      else if (m.parent != NONE)
        m.parent = NONE, m.mask = 0;
      else if (m.steps.size() > 1)
        m.steps.pop_back();
      else {
        size = cap;
        count("trunc");
        break;
      }
    }
    if (m.parent != NONE) peers[parent].named = cycle;
    Us st = slot.start_us + S.get_guard_us() + S.get_frame_offset_us(slot, size + 4);
    if (st >= now + 1000 && st > busy) emit(m, size + 4, st, "up");
  }
  void list_needs(Msg& m, int cap) {
    int o = cx.draw_index(n);
    for (int i = 0; i < n && int(m.needs.size()) < cap; ++i) {
      int s = (i + o) % n;
      if (s == me) continue;
      auto& x = table[s];
      int sh = S.get_shard(s), lc = S.get_last_cycle(sh, cycle);
      int t = lc * S.get_cycle_s();
      bool gap = x.has_gap() && x.log_time_s > t - 2 * round_s &&
                 (relay || echo_s[s] > x.track.confirmed_time_s),
           lost = lc < cycle && missed[sh] && x.track.confirmed_time_s >= t - 2 * round_s;
      if (gap || lost)
        if (auto nd = table.find_need(s, t)) m.needs.push_back(*nd);
    }
  }
  int encode(Msg& m, PurposeBytes& pb) {
    static Digest d(n);
    d.clear();
    d.header.kind = DigestKind::gather;
    static std::uint8_t buf[4000];
    for (auto& e : m.steps)
      if (!d.steps.append(e)) return 999;
    for (auto& e : m.anchors)
      if (!d.anchors.append(e)) return 999;
    for (auto& e : m.needs) d.needs.append(e);
    return encode_digest(S, cycle, d, buf, pb) + 6 +
           (m.kind == SPREAD    ? (m.is_relay ? 5 : 3) + 2 * m.grants.size()
            : m.kind == GATHER  ? (m.is_relay ? 2 : 0)
            : m.kind == REQUEST ? 1
                                : 0);
  }
  Us limit = 0;
  int fetches = 0;
  bool send(Kind kind, const char* name, int cap, int target = NONE, bool wb = false,
            bool wg = false) {
    Msg m;
    m.kind = kind;
    m.depth = depth;
    m.parent = parent;
    m.height = H;
    m.label = label;
    m.is_relay = relay;
    m.target = target;
    m.want_block = wb;
    m.want_gather = wg;
    m.degree = degree;
    m.handoff = handoff;
    m.reach = depth;
    for (int p : senders)
      if (is_kid(p))
        m.reach = std::max(m.reach, depth + 1 + peers[p].reach - peers[p].depth),
        m.size += peers[p].size;
    m.size = std::min(m.size, 63);
    if (kind == SPREAD && is_root && !sent_spread) {
      if (m.size > total || m.size < total - O(hyst, 3) || m.size == 1)
        total = m.size + (m.size > 1 ? O(hyst, 3) / 2 : 0);
      span = total, index = 0, grant_cycle = cycle;
    }
    m.total = total;
    m.index = index;
    if (kind == SPREAD && relay && index != NONE && grant_cycle >= cycle - O(gage, 3)) {
      int i = index + 1;
      std::vector<int> k;
      for (int p : senders)
        if (is_kid(p)) k.push_back(p);
      std::sort(k.begin(), k.end(),
                [&](int a, int b) { return peers[a].joined < peers[b].joined; });
      for (int p : k) {
        int z = std::min<int>(peers[p].size, index + span - i);
        if (z > 0) m.grants.push_back({p, i, z});
        i += z;
      }
    }
    if (kind == SPREAD && grant_for != NONE && peers[grant_for].gcycle == cycle)
      m.grants.push_back({grant_for, peers[grant_for].gindex, peers[grant_for].gsize});
    m.is_block = !(covered && now < spread_end);
    if (kind == GATHER && fetch_for != NONE) m.target = fetch_for;
    if (limit)
      cap = std::min<int>(cap,
                          int((limit - now - 1100) * cx.provisioning.radio.bitrate_bps / 8e6) - 7);
    cap = std::min<int>(
        {cap, allowed(), int((tend - now - 1100) * cx.provisioning.radio.bitrate_bps / 8e6) - 7,
         int(O(ignore_payload, 0) ? 255 : cx.provisioning.radio.max_payload_bytes)});
    if (cap < (kind == REQUEST ? 8 : 16)) return kind != REQUEST;
    if (!wg && ((kind == REQUEST && !limit) || (relay && kind != EXTRA)))
      list_needs(m, kind == REQUEST ? 2000 : O(needcap, 2000));
    struct It {
      int s;
      ItemMask bits;
      int pri;
    };
    std::vector<It> items;
    int T = cycle * S.get_cycle_s();
    if (kind != REQUEST)
      for (int s = 0; s < n; ++s) {
        auto& x = table[s];
        ItemMask w = Q(s, Queue::repair);
        ItemMask cur = x.log_time_s == T ? 1 : 0;
        if (kind == GATHER && fetch_for != NONE) {
          auto& v = peers[fetch_for].items;
          w = std::find(v.begin(), v.end(), s) != v.end() ? Q(s, Queue::gather) | cur : 0;
        } else if (kind == GATHER)
          w = Q(s, Queue::gather) | (O(gall, 0) ? cur : 0);
        else if (kind == SPREAD && !m.is_block)
          w |= Q(s, Queue::spread) & ~x.late;
        else if (kind == SPREAD)
          w |= (Q(s, Queue::spread) & ~(x.late & anchor_bit)) | cur;
        else if (relay)
          w |= Q(s, Queue::spread) & ~x.late;
        if (!w) continue;
        w &= usable(s);
        if (!w) continue;
        if (w & anchor_bit) w = 0xff;
        items.push_back({s, w, w == 0xff ? 2 + S.get_shard(s) : (w & cur) ? 0 : 1});
      }
    std::stable_sort(items.begin(), items.end(), [](auto& a, auto& b) { return a.pri < b.pri; });
    PurposeBytes pb;
    int size;
    size_t k = items.size();
    for (;;) {
      m.steps.clear();
      m.anchors.clear();
      for (size_t i = 0; i < k; ++i) {
        auto& it = items[i];
        if (it.bits == 0xff)
          m.anchors.push_back({RadioId(it.s), table[it.s].track});
        else
          for (int b = 0; b < log_depth; ++b)
            if (it.bits >> b & 1) m.steps.push_back(table.make_step_entry(it.s, b, cycle));
      }
      size = encode(m, pb);
      if (size <= cap) break;
      if (m.needs.size() > 8 && (k == 0 || size > cap && pb[5] > cap / 2))
        m.needs.resize(m.needs.size() * 0.7);
      else if (k)
        k = std::min<size_t>(k - 1, k * (m.anchors.size() > 0 ? 0.95 : 0.9));
      else
        return false;
    }
    if (kind == EXTRA && k == 0) return false;
    if (kind == REQUEST && !wb && !wg && m.needs.empty()) return false;
    for (size_t i = 0; i < k; ++i) {
      auto& it = items[i];
      auto& x = table[it.s];
      ItemMask b = it.bits == 0xff ? usable(it.s) : it.bits;
      Q(it.s, Queue::repair) &= ~b;
      if (kind == GATHER)
        Q(it.s, Queue::repeat) |= b;
      else
        x.late |= b;
    }
    m.more = k < items.size();
    emit(m, size, now + 1010, name, pb);
    return m.more;
  }
  bool blocked(Us& at) {
    if (now >= tend - 8000) {
      at = NEVER;
      return true;
    }
    if (now < busy) {
      at = busy + rnd(5);
      return true;
    }
    if (cx.platform.is_channel_busy()) {
      at = now + 2000 + rnd(O(poll, 25));
      return true;
    }
    at = NEVER;
    return false;
  }
  int missing_child() {
    for (int p : senders)
      if (is_kid(p) && peers[p].gathered < cycle && peers[p].gcycle >= cycle - 2) return p;
    return NONE;
  }
  int last_pull = NONE;
  int near_peer() {
    int best = NONE;
    double bs = -1e9;
    for (int p = 0; p < n; ++p)
      if (peers[p].heard >= cycle - shards && p != me) {
        double s = std::min<double>(peers[p].margin, O(nearcap, 25)) + cx.draw_share() * 6;
        if (s > bs) bs = s, best = p;
      }
    return best;
  }
  bool pull(Us& at) {
    if (pulls >= O(pulls, 2) || gather_end - now < slot_us * 0.7) return false;
    if (!pulls) last_pull = NONE;
    int c = missing_child();
    if (c == NONE) return false;
    ++pulls;
    last_pull = c;
    send(REQUEST, "pull", 40, near_to(c), false, true);
    store[counter % (1 << 13)].parent = c;
    at = busy + 3000;
    return true;
  }
  // Inside an own slot: waits for the channel, and gives up at the slot's end.
  bool slot_blocked(Us& at, Us end) {
    if (now > end - 8000) {
      at = NEVER;
      return true;
    }
    if (now < busy) {
      at = busy;
      return true;
    }
    if (cx.platform.is_channel_busy()) {
      at = now + 1500;
      return true;
    }
    at = NEVER;
    return false;
  }
  void do_slot() {
    if (block_cycle < cycle && !is_root) {
      if (fetches++ < O(fetches, 2) && parent != NONE) {
        limit = spread_end;
        send(REQUEST, "fetch", 40, near_to(parent), true);
        limit = 0;
        store[counter % (1 << 13)].more = true;
        at_slot = busy + 3000;
      }
      return;
    }
    limit = spread_end;
    why = "s";
    do_spread();
    limit = 0;
  }
  int near_to(int c) {
    int best = c;
    double bs = O(nearmax, 900);
    Position a = get_cell_center(table[c].track.cell), mine = obs.position;
    bs = get_distance_cm(a, mine) / 100.0 + 100;
    for (int p = 0; p < n; ++p)
      if (p != me && p != c && peers[p].heard >= cycle - shards && peers[p].margin >= O(nmarg, 3)) {
        double s = get_distance_cm(get_cell_center(table[p].track.cell), a) / 100.0 *
                       (0.8 + 0.4 * cx.draw_share()) +
                   cx.draw_share() * 100;
        if (s < bs) bs = s, best = p;
      }
    return best;
  }
  int near_peer_or(int c) {
    int p = near_peer();
    return p != NONE && peers[p].margin >= O(nearmin, 18) ? p : c;
  }
  void become_root() {
    is_root = relay = true;
    parent = NONE;
    depth = 0;
  }
  void do_spread() {
    if (is_root && !sent_spread) {
      int c = 0, T = cycle * S.get_cycle_s();
      for (int s = 0; s < n; ++s) c += table[s].track.confirmed_time_s > T - 30;
      label = {c / 8, label.root == NONE || new_root ? cx.draw_index(4096) : label.root};
      new_root = false;
      block_cycle = cycle;
      at_request = NEVER;
      int a = 0, b = 0, ca = NONE;
      for (int p : senders)
        if (is_kid(p)) {
          int h = 1 + peers[p].reach - peers[p].depth;
          if (h > a)
            b = a, a = h, ca = p;
          else
            b = std::max(b, h);
        }
      if (O(center, 0) && a >= b + 2 && peers[ca].gathered == cycle) {
        handoff = true;
        parent = ca;
      }
    }
    bool more = send(SPREAD, why, O(scap, 200) * scale());
    if (is_root && !sent_spread) {
      H = std::max(0, store[counter % (1 << 13)].height);
      if (handoff) {
        is_root = false;
        depth = 1;
        peers[parent].child = -99;
        peers[parent].depth = 0;
        peers[parent].spread = cycle;
        peers[parent].root = label.root;
        lease = cycle + O(lease, 9);
      }
    }
    sent_spread = true;
    racing = false;
    handoff = false;
    grant_for = NONE;
    if (more && relay) at_extra = std::max(busy, tc) + rnd(500);
  }
  int next_request = 0, backoff = 0;
  bool new_root = false, in_slot = false;
  Us at_reply = NEVER;
  void do_request() {
    if (block_cycle == cycle) {
      if (relay || bursts++ > 0) return;
      Msg q;
      list_needs(q, 2000);
      int od = 0;
      for (auto& nd : q.needs)
        od += table[nd.subject].track.confirmed_time_s < cycle * S.get_cycle_s() - O(overdue, 40);
      if (od && cycle >= next_request) {
        send(REQUEST, "nreq", 120, cx.draw_index(2) ? parent : near_peer_or(parent));
        next_request = cycle + 1 + cx.draw_index(2 << std::min(backoff++, 2));
      }
      if (!od) backoff = 0;
      return;
    }
    if (!relay && block_cycle >= cycle - O(lmiss, 2)) return;
    int max = O(attempts, 3);
    if (attempts < max && parent != NONE) {
      int t = attempts == max - 1 ? NONE : attempts == 0 ? parent : near_to(parent);
      ++attempts;
      send(REQUEST, relay ? "req" : "lreq", 120, t, true);
      at_request = busy + ms(t == NONE ? 350 : O(retry, 120)) + rnd(60);
      return;
    }
    if (parent == NONE && attempts++ == 0 && block_cycle >= 0) {
      send(REQUEST, "lreq", 120, NONE, true);
      at_request = busy + ms(400);
      return;
    }
    if (block_cycle < cycle - (relay ? O(orphan, 1) : 3)) {
      become_root();
      total = 1;
      new_root = true;
      sent_spread = false;
      why = "selfroot";
      do_spread();
    }
  }
  void handle_timeout(LocalTimeUs t) override {
    now = std::max(now, t + off);
    if (now >= tick) {
      tick = NEVER;
      if (table.has_changes() && !view.is_committing()) view.start_commit();
    }
    if (now >= at_uplink) {
      at_uplink = NEVER;
      send_uplink();
    }
    if (now >= at_cycle) {
      at_cycle = NEVER;
      start_cycle();
    }
    if (now >= at_gather) {
      if (fetch_for != NONE) {
        at_gather = NEVER;
        limit = now + slot_us * 0.5;
        if (now >= busy) send(GATHER, "grep", 255);
        limit = 0;
        fetch_for = NONE;
      } else if (!slot_blocked(at_gather, gather_end) && !pull(at_gather) && !is_root) {
        limit = gather_end;
        send(GATHER, "g", 255);
        limit = 0;
        sent_gather = true;
      }
    }
    if (now >= at_slot && !slot_blocked(at_slot, spread_end)) do_slot();
    if (now >= at_reply) {
      at_reply = NEVER;
      if (now >= busy) {
        limit = in_slot ? now + sslot_us * 0.55 : 0;
        why = in_slot ? "frep" : "rep";
        bool s = sent_spread;
        do_spread();
        sent_spread = s;
        limit = 0;
      }
    }
    if (now >= at_spread && !blocked(at_spread)) do_spread();
    if (now >= at_request && !blocked(at_request)) do_request();
    if (now >= at_extra && !blocked(at_extra)) {
      if (send(EXTRA, relay ? "x" : "nrep", 255) && ++bursts < 6)
        at_extra = busy + ms(50) + rnd(300);
    }
  }
  // ---- receiving
  void handle_frame(LocalTimeUs t, const ReceivedFrame& f) override {
    if (!listening || cycle < 0) return;
    now = std::max(now, t + off);
    std::uint32_t tok;
    memcpy(&tok, f.payload.data(), 4);
    const Msg& m = store[tok % (1 << 13)];
    if (m.token != tok || m.cycle != cycle) return;
    for (size_t i = 4; i < f.payload.size(); ++i)
      if (f.payload[i]) return;
    Peer& p = peers[m.sender];
    float mg = f.rssi_dbm - cx.provisioning.radio.sensitivity_dbm;
    p.margin = p.heard < cycle - 3 * shards ? mg : 0.5 * p.margin + 0.5 * mg;
    if (m.kind == UP) p.uplinks = p.heard >= cycle - 2 * shards ? p.uplinks + 1 : 1;
    p.heard = cycle;
    if (m.parent != NONE &&
        (m.kind == UP || (m.is_relay && m.kind <= SPREAD && m.target == NONE))) {
      peers[m.parent].named = cycle;
      if (m.parent == me) lease = cycle + O(lease, 9);
    }
    bool same = m.label.root == label.root;
    bool upstream = m.kind != UP && m.kind != REQUEST &&
                    ((m.kind == SPREAD && (same || m.label > label) &&
                      (m.depth < depth || !same || !relay && m.is_relay)) ||
                     (m.kind == GATHER && m.is_relay && (m.depth < depth || !relay)));
    int echoed = 0, news = 0;
    auto note = [&](int s, ItemMask bit, int time, bool is_new) {
      if (is_new && s != me) table[s].queue_news(bit), ++news;
      if (m.kind == UP) return;
      ItemMask b = bit == anchor_bit
                       ? (time >= table[s].track.confirmed_time_s ? usable(s) : anchor_bit)
                       : bit;
      if (m.kind == GATHER && relay && !is_new && m.parent == me && false) table[s].queue_news(b);
      if (upstream) {
        echoed += (Q(s, Queue::repeat) & b) != 0;
        Q(s, Queue::gather) &= ~b;
        if (bit != anchor_bit && time >= table[s].track.confirmed_time_s) Q(s, Queue::gather) = 0;
      }
      if (m.kind == EXTRA && is_new && m.sender == parent) Q(s, Queue::gather) &= ~b;
      if (m.kind == SPREAD && (same || m.label > label)) echo_s[s] = std::max(echo_s[s], time);
      if (p.margin > O(dupm, 12)) Q(s, Queue::repair) &= ~b;
    };
    for (auto& e : m.anchors)
      note(e.subject, anchor_bit, e.track.confirmed_time_s,
           e.subject != me && table.merge_anchor(e.subject, e.track));
    for (auto& e : m.steps) {
      int ts = (cycle - e.cycle_age) * S.get_cycle_s();
      bool nw = e.subject != me && table[e.subject].track.confirmed_time_s < ts &&
                table.merge_step(e.subject, ts, e.step);
      note(e.subject, table.get_step_bit(table[e.subject], ts), ts, nw);
    }
    if (m.kind == UP) {
      if (m.parent == me) {
        for (int a = 1; a <= 3 * shards; ++a)
          if (m.mask >> a & 1) {
            int c = cycle - a;
            count("mask");
            for (int s = c % shards; s < n; s += shards)
              Q(s, Queue::repair) |=
                  table[s].logged & table.get_step_bit(table[s], c * S.get_cycle_s());
          }
        for (auto& nd : m.needs)
          count("upneed"),
              Q(nd.subject, Queue::repair) |= table.find_answer(
                  nd, S.get_last_cycle(S.get_shard(nd.subject), cycle) * S.get_cycle_s());
      }
      return;
    }
    if (echoed >= 2) acked = true;
    bool is_child = m.parent == me && m.is_relay && m.kind <= SPREAD && !m.handoff;
    if (m.kind <= SPREAD) {
      if (std::find(senders.begin(), senders.end(), m.sender) == senders.end())
        senders.push_back(m.sender);
      if (is_child && p.child < cycle - 4) p.joined = now;
      if (m.is_relay || m.kind == SPREAD) p.child = is_child ? cycle : -99;
      p.depth = m.depth + m.handoff;
      p.reach = m.reach;
      p.is_relay = m.is_relay;
      p.degree = m.degree;
      p.index = m.index;
      if (m.is_relay && m.target == NONE) p.size = m.size;
      if (m.kind == GATHER) {
        p.gathered = cycle;
        if (m.target != NONE) peers[m.target].gathered = cycle;
        p.items.clear();
        for (auto& e : m.steps) p.items.push_back(e.subject);
        for (auto& e : m.anchors) p.items.push_back(e.subject);
      }
    }
    bool mine = m.target == me || is_child || (relay && m.sender == parent && m.kind != REQUEST);
    bool answered = false;
    for (auto& nd : m.needs)
      if (mine || (nd.subject == me && m.is_relay)) {
        ItemMask a = table.find_answer(
            nd, S.get_last_cycle(S.get_shard(nd.subject), cycle) * S.get_cycle_s());
        Q(nd.subject, relay && m.sender == parent && index != NONE && nd.subject != me
                          ? Queue::gather
                          : Queue::repair) |= a;
        answered |= (a & usable(nd.subject)) != 0;
      }
    if (m.kind == REQUEST) {
      if (m.want_gather) {
        if (m.target == me && at_gather == NEVER &&
            (m.parent == me || peers[m.parent].gathered == cycle))
          at_gather = now + 1100, fetch_for = m.parent == me ? NONE : m.parent,
          gather_end = now + slot_us / 2;
        return;
      }
      if (m.want_block && block_cycle == cycle) {
        if (m.target == me)
          at_reply = now + 1100, in_slot = m.more, grant_for = m.sender;
        else if (m.target == NONE)
          race(std::min(p.margin, relay || parent == NONE ? 99 : peers[parent].margin), "anyrep");
      } else if (m.target == me && answered)
        at_extra = now + 2000;
      if (!m.more && at_request != NEVER && (p.margin >= O(supm, 10)) && !(relay && !m.is_relay)) {
        at_request =
            std::max(at_request, now + ms(m.target == NONE ? 400 : O(retry, 120)) + rnd(200));
        if (m.want_block && !relay && p.margin > 18 && m.target == NONE)
          attempts = std::max<int>(attempts, O(attempts, 3));
      }
      return;
    }
    if (m.kind == SPREAD) {
      p.spread = cycle;
      p.root = m.label.root;
      bool first = block_cycle < cycle,
           better = !same && (m.label > label || (first && block_cycle < cycle - 1));
      if (same || better) {
        total = m.total;
        for (auto& g : m.grants) {
          auto& q = peers[g[0]];
          q.gcycle = cycle;
          q.gindex = g[1];
          q.gsize = g[2];
          if (g[0] == me && (m.sender == parent || !m.is_relay || grant_cycle < cycle))
            index = g[1], span = g[2], grant_cycle = cycle;
        }
        if (!m.is_block) return;
        if (fetches && now < spread_end && p.margin >= O(cover, 18)) {
          covered = true;
          for (auto& e : m.steps)
            table[e.subject].late |=
                table.get_step_bit(table[e.subject], (cycle - e.cycle_age) * S.get_cycle_s());
          for (auto& e : m.anchors) table[e.subject].late = 0x8f;
        }
        if (better) {
          is_root = false;
          parent = m.sender;
          depth = m.depth + 1;
          sent_spread = false;
        }
        if (m.handoff && m.parent == me) {
          become_root();
          p.child = cycle;
          p.reach = p.depth;
        }
        if (first || better) {
          label = m.label;
          block_cycle = cycle;
          if (parent == NONE && !is_root) parent = m.sender, depth = m.depth + 1;
          relay = is_root || lease >= cycle;
          if (relay) {
            if (!better) choose_parent();
            if (at_slot == NEVER) {
              at_spread = std::max(now, tc) + 2000 + rnd(O(fjit, 60) * scale());
              why = better ? "conv" : "late";
              racing = false;
            }
          } else if (racing)
            at_spread = NEVER, racing = false;
          bursts = 0;
          at_request = relay ? NEVER : listener_time();
          if (probe_margin > -99 && !relay) {
            bool any = false;
            for (int s = cycle % shards; s < n; s += shards)
              any |= peers[s].heard == cycle && s != me && peers[s].margin >= probe_margin &&
                     echo_s[s] < cycle * S.get_cycle_s() - round_s;
            if (any) {
              race(probe_margin, "probe");
              at_spread += ms(200);
            }
          }
        } else if (racing && (p.margin >= O(racesup, 0)) && (!m.is_relay || strcmp(why, "probe")))
          at_spread = NEVER, racing = false;
      } else if (block_cycle == cycle)
        race(std::min(p.margin, relay || parent == NONE ? 99 : peers[parent].margin), "merge");
    }
    if (relay && block_cycle == cycle && at_slot == NEVER && at_spread == NEVER &&
        at_extra == NEVER &&
        (news >= O(xnews, 50) || (answered && m.needs.size() >= O(xneeds, 30))))
      at_extra = std::max(now, tc) + ms(100) + rnd(400);
  }
};
int main(int c, char** v) { return run_main<N>(c, v); }
