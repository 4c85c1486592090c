/* One frame and the five stores of its shard: writing, restarts with any disk, and catch-up
 * (src/storage/archive/writer/replicator.cpp, src/storage/store/repair/repair.cpp, src/storage/archive/quorum.hpp). Sets of stores are bit masks.
 *
 * Checked: once the frame is saved, it is on some disk, and any three stores that have caught up include
 * one that holds it. So a read that calls itself complete is.
 *
 * Stores restart without limit. At most two at a time have lost data and not yet caught up.
 * Any number of passes run whole, at one moment each, while one more is spread out over time.
 * A store that is catching up notices a restart before the restarted store catches up. The writer doesn't: it
 * may be frozen, so it hears of a broken link only when it makes a new one, and of an answer at any later time.
 *
 * The search is exhaustive in half a minute with SLOW_STORES=0, where no pass is spread out, or with
 * ALERT_WRITER, which notices every restart at once. With neither it has not been finished.
 *
 * With SURPLUS the frame starts out saved, on any three or more stores, and there is no writer. Any store may
 * copy it at any time, and two of them give up their copies
 * (src/storage/store/repair/surplus.cpp), both at once and however long after their witnesses answered. They notice no
 * restart of a witness. It is then also checked that three hold the frame whenever no loss is outstanding.
 * That takes seconds with SLOW_STORES=0, and minutes (11 and 13 million states) with 1 or 16.
 *
 * Each of these takes a rule out, and must lead to a violation:
 *   TRUST_OWN_DISK      a store that starts counts as caught up
 *   TWO_PEERS           two peers that have caught up suffice
 *   ANY_THREE_PEERS     three peers suffice, caught up or not
 *   SKIP_ON_TWO         a store doesn't copy what two others hold
 *   KEEP_OLD_ANSWERS    a writer still counts an answer when it has a new link to that store
 *   NO_ROUNDS           a writer takes no notice when a store has served a catch-up
 *   QUIET_NEW_LINKS     nor of a new link, whose store may have served one and forgotten it
 *   IGNORE_RESTARTS     a pass goes on although a peer in it has restarted
 *   KEEP_EVIDENCE       with SURPLUS: a store still drops its copy after it has served a catch-up
 *   LEAVING_WITNESS     with SURPLUS: a store that is giving up its own copy is a witness all the same
 */

#ifndef SLOW_STORES
#define SLOW_STORES 1 /* Whose passes may be spread out. The stores are alike, so one stands for any. */
#endif

#ifdef TWO_PEERS
#define PEERS_NEEDED 2
#else
#define PEERS_NEEDED 3
#endif
#ifdef SKIP_ON_TWO
#define COPIES_ELSEWHERE 2
#else
#define COPIES_ELSEWHERE 3
#endif
#ifdef ANY_THREE_PEERS
#define TRUSTED ALL
#else
#define TRUSTED caught_up
#endif

#define ALL 31
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define CHOOSE(store) if :: store = 1 :: store = 2 :: store = 4 :: store = 8 :: store = 16 fi

byte holds;
byte caught_up = ALL;
byte has_lost; /* Not known to any store. */
bool saved;

/* The writer and its links. What it does only to wait longer is left out: an answer is given as it is synced,
 * and a round is echoed at once by all that can. Answers and echoes may have been under way for any time. */
byte answered;
byte stale; /* Of those: they have restarted since, so they can echo no round on the old link. */
/* For each stale store, the stores that have had news since, whose answers therefore void its own. */
byte voided_by[5];
byte i = 4; /* As EACH leaves it. */

/* The pass that is spread out. */
byte owner; /* 0 if there is none. */
byte unasked;
byte holders;   /* A count. */
byte ignorable; /* If one of these is the only holder, the other peers are conclusive. */

/* For the fourth and fifth store: those that have shown it their copies. */
byte witnesses[2];
#if defined(SURPLUS) && !defined(KEEP_EVIDENCE)
#define VOID_EVIDENCE(stores) \
  witnesses[0] = ((stores) & 8 -> 0 : witnesses[0]); witnesses[1] = ((stores) & 16 -> 0 : witnesses[1])
#else
#define VOID_EVIDENCE(stores) skip
#endif

inline end_pass() {
  owner = 0; unasked = 0; holders = 0; ignorable = 0
}

inline check() {
  assert(!saved || (holds != 0 && COUNT(caught_up & ~holds) < 3));
#ifdef SURPLUS
  assert(!saved || COUNT(holds) + COUNT(has_lost) >= 3)
#endif
}

#define EACH(statement) i = 0; statement; i = 1; statement; i = 2; statement; i = 3; statement; i = 4; statement
#if defined(NO_ROUNDS) || defined(ALERT_WRITER)
#define TELL_WRITER(stores) skip
#else
/* Only a store that can still answer matters, which one that has answered can on a new link. */
#define TELL_WRITER(stores) \
  EACH(voided_by[i] = (stale >> i & 1 -> (voided_by[i] | (stores)) & (stale | ~answered) & ~(1 << i) : 0))
#endif

#ifdef SURPLUS
#define OTHERS(store) (ALL & ~(store)) /* Stores that lack room stand last, so any order is possible. */
#ifdef LEAVING_WITNESS
#define IS_GIVING_UP(store) false
#else
#define IS_GIVING_UP(store) ((store) >= 8 && witnesses[(store) >> 4] != 0)
#endif

active proctype surplus() {
  byte store;
  bit last;
  atomic {
    select(holds : 1 .. ALL);
    holds = (COUNT(holds) >= 3 -> holds : 7);
    saved = true
  }
  do
  :: atomic {
       CHOOSE(store);
       if :: last = 0 :: last = 1 fi;
       if
       :: holds = holds | store /* Repair. */
       :: (holds & store & OTHERS(8 << last)) && !IS_GIVING_UP(store) -> witnesses[last] = witnesses[last] | store
       :: COUNT(witnesses[last]) >= 3 -> holds = holds & ~(8 << last); witnesses[last] = 0
       fi;
       check();
       store = 0; last = 0
     }
  od
}
#else
active proctype writer() {
  byte store;
  do
  :: atomic {
       !saved ->
       CHOOSE(store);
       d_step {
         if
         :: !(answered & store) ->
            EACH(answered = (voided_by[i] & store -> answered & ~(1 << i) : answered));
            stale = stale & answered;
            holds = holds | store;
            answered = answered | store
         :: stale & store -> /* A new link. */
#ifndef KEEP_OLD_ANSWERS
            answered = answered & ~store;
#endif
            stale = stale & ~store
         :: else
         fi;
         if
         :: COUNT(answered) == 3 -> saved = true; answered = 0; stale = 0
         :: else
         fi;
         TELL_WRITER(0);
         check();
         store = 0
       }
     }
  :: saved -> break
  od
}
#endif

active proctype faults() {
  byte store;
  do
  :: atomic {
       CHOOSE(store);
       if
       :: (holds & store) && COUNT(has_lost | store) <= 2 -> holds = holds & ~store; has_lost = has_lost | store
       :: true
       fi;
       d_step {
#ifndef TRUST_OWN_DISK
         caught_up = caught_up & ~store;
#endif
#ifdef ALERT_WRITER
         answered = answered & ~store;
#endif
         witnesses[0] = (store == 8 -> 0 : witnesses[0]);
         witnesses[1] = (store == 16 -> 0 : witnesses[1]);
         stale = stale | (answered & store);
#ifdef QUIET_NEW_LINKS
         EACH(voided_by[i] = voided_by[i] & ~store);
#else
         TELL_WRITER(store);
#endif
         if
         :: owner == store -> end_pass()
#ifndef IGNORE_RESTARTS
         :: unasked & store -> end_pass()
#endif
         :: else
         fi;
         check();
         store = 0
       }
     }
  od
}

/* Three that have caught up and all lack the frame are conclusive: it isn't copied. */
#define IGNORABLE(peers) \
  (COUNT(peers) < 4 || COUNT(peers & caught_up) < 3 -> 0 : (peers & ~caught_up -> peers & ~caught_up : peers))

inline finish(who, count, concluded) {
  if
  :: count > 0 && count < COPIES_ELSEWHERE && !(count == 1 && concluded) -> holds = holds | who
  :: else
  fi;
  caught_up = caught_up | who;
  has_lost = has_lost & ~who;
  check()
}

active proctype catch_up() {
  byte store, peers, absent;
  do
  :: atomic { /* The roll call: up to two peers are out of reach. */
       caught_up != ALL ->
       CHOOSE(store);
       if
       :: !(caught_up & store) && store != owner ->
          if /* Every set of at most two. */
          :: absent = 0 :: absent = 1 :: absent = 2 :: absent = 4 :: absent = 8 :: absent = 16
          :: absent = 3 :: absent = 5 :: absent = 6 :: absent = 9 :: absent = 10
          :: absent = 12 :: absent = 17 :: absent = 18 :: absent = 20 :: absent = 24
          fi;
          peers = ALL & ~(store | absent);
          if
          :: COUNT(peers & TRUSTED) >= PEERS_NEEDED || COUNT(peers) == 4 ->
             if
             :: d_step {
                  TELL_WRITER(peers);
                  VOID_EVIDENCE(peers);
                  finish(store, COUNT(holds & peers), (COUNT(caught_up & peers & ~holds) >= 3))
                }
             :: (store & SLOW_STORES) && owner == 0 -> owner = store; unasked = peers; VOID_EVIDENCE(peers); ignorable = IGNORABLE(peers)
             fi
          :: else
          fi
       :: else
       fi;
       store = 0; peers = 0; absent = 0
     }
  :: atomic { /* Each peer lists its blocks at a moment of its own. */
       unasked != 0 ->
       CHOOSE(store);
       if
       :: d_step {
            unasked & store ->
            TELL_WRITER(store);
            holders = holders + (holds & store -> 1 : 0);
            ignorable = (holds & store -> (ignorable & store && holders == 1 -> ALL : 0) : ignorable & ~store);
            unasked = unasked & ~store
          }
       :: else
       fi;
       store = 0
     }
  :: d_step { owner != 0 && unasked == 0 -> finish(owner, holders, ignorable); end_pass() }
  od
}
