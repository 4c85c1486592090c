/* Agreement on one slot among five replicas whose votes live in memory, with all three restart rules of
 * src/live/agreement/fence.hpp. The claim: at most one value is ever decided.
 *
 *   spin -DRESTARTS=1 -search -O2 -E -DSAFETY agreement.pml
 *
 * Seat 0, and with RESTARTS=2 seat 1 too, can start a second life at any time, on an empty disk. The first
 * life runs on beside it, or never moves again: so this covers a crash, an old disk, and a frozen replica
 * that wakes next to its replacement. Seat 0 owns round 0 and seat 4 round 1; each life has its own value.
 * No ledger outlives its life here, so it is the same whether a witness answers after a sync or, as while the
 * disks stall, from memory.
 * With one slot, a horizon is a bit: whether it lies beyond the slot.
 *
 * Any message can be lost or late. A claimant keeps what its answers told it to itself until it acts on them,
 * so an answer taken now stands for one delivered at any later time.
 *
 * No step of a start reads a vote, and a life that may vote stays so until the slot expires. So any run can be
 * reordered to put the starts first, and the model does that: it then forgets the ledgers, which saves most of
 * the states.
 *
 * Each of these takes a rule out, and Spin then finds two decisions:
 *   WITHOUT_HORIZON       a start doesn't put its floor at the horizon that it reads
 *   WITHOUT_BOOT_IDS      an old life can go on raising its horizon
 *   WITHOUT_WITNESS_IDS   an answer counts though its witness has restarted since (needs RESTARTS=2)
 *   WITHOUT_RISING_FLOOR  the slot expires and is forgotten, and then the clock steps back
 */

#ifndef RESTARTS
#define RESTARTS 1
#endif

#define LIVES (5 + RESTARTS)
#define SEAT(life) ((life) % 5)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))
#define SEATS(lives) (((lives) | ((lives) >> 5)) & 31)

/* Sets of lives. Seats that never restart need no horizon. */
byte started = 31;
byte settled = 31;
byte below_horizon = 31 - (BIT(RESTARTS) - 1);
byte below_floor;
bool voting;
#define MAY_VOTE(life) (voting && HAS(below_horizon, life) && !HAS(below_floor, life))

/* A ledger: bit s says that seat s has claimed a horizon, and bit 2 + s that it has a second life. */
#define HORIZON(seat) BIT(seat)
#define REBOOTED(seat) BIT(2 + (seat))
byte ledger[LIVES];
byte told[LIVES];      /* The merged ledgers of its answers. */
byte answered[LIVES];  /* By which lives. */
byte unsettled[LIVES]; /* Those of them that were still starting. */

#define KNOWN(life) (ledger[life] | told[life])
#ifdef WITHOUT_BOOT_IDS
#define SUPERSEDED(life) 0
#else
#define SUPERSEDED(life) (KNOWN(life) >> 2)
#endif
#ifdef WITHOUT_WITNESS_IDS
#define COUNTED(life) answered[life]
#else
#define COUNTED(life) (answered[life] & ~SUPERSEDED(life))
#endif

/* Acceptors' memories, as sets of lives. */
byte promised1;
byte accepted0[2]; /* By which life of seat 0 proposed it. */

/* Messages sent, as sets of seats. A value is the number of the life that made it, plus one. */
byte votes0[2];
byte votes1;
byte empty_promises;
byte promises_with[2];
bool prepared1;
byte value1;

#define DECIDED(v) ((v == 1 && SIZE(votes0[0]) >= 3) || (v == 6 && SIZE(votes0[1]) >= 3) || \
                    (v == value1 && SIZE(votes1) >= 3))
byte decisions;
#define AGREED decisions = DECIDED(1) + DECIDED(6) + DECIDED(5); assert(decisions <= 1)

bool expired;
hidden byte i;

#define me _pid

/* Seats 2 to 4 never ask, and are alike until they vote. So they are kept sorted by all that is known of them. */
#define RANK(w) (ledger[w] * 16 + HAS(answered[0], w) * 8 + HAS(answered[1], w) * 4 + HAS(answered[5], w) * 2 + \
                 HAS(answered[LIVES - 1], w))
inline put_in_order(w) {
  if
  :: RANK(w) < RANK(w + 1) ->
     i = ledger[w]; ledger[w] = ledger[w + 1]; ledger[w + 1] = i;
     for (i : 0 .. LIVES - 1) {
       answered[i] = (HAS(answered[i], w) == HAS(answered[i], w + 1) -> answered[i] : answered[i] ^ (3 << w))
     }
  :: else
  fi
}

/* Forgets what can no longer matter: what a life has been told that its own ledger holds, and the answers of
 * a life that knows of its successor, as it will never act on them. */
inline tidy() {
  for (i : 0 .. LIVES - 1) {
    if
    :: HAS(SUPERSEDED(i), i) -> told[i] = REBOOTED(i); answered[i] = 0; unsettled[i] = 0
    :: else
    fi;
    told[i] = told[i] & ~ledger[i]
  }
  put_in_order(2); put_in_order(3); put_in_order(2)
}

inline ask(witness, news) {
  ledger[me] = ledger[me] | news;
  ledger[witness] = ledger[witness] | news;
  told[me] = told[me] | ledger[witness];
  answered[me] = answered[me] | BIT(witness);
  unsettled[me] = unsettled[me] | (BIT(witness) & ~settled);
  tidy()
}

inline act_on_answers() {
  ledger[me] = KNOWN(me);
  told[me] = 0;
  answered[me] = 0;
  unsettled[me] = 0;
  tidy()
}

/* Knowledge only ever blocks a life, so answers beyond those that it will count are left out. */
#define ASKED(life) (SIZE(answered[life]) + SIZE(answered[life] >> 5))
#define MAY_ASK(w) (HAS(started, w) && !HAS(answered[me], w) && !HAS(SUPERSEDED(me), me) && \
                    (ASKED(me) < 3 || (ASKED(me) == 3 && unsettled[me])))
#define REGISTER(w) \
  d_step { HAS(started & ~settled, me) && SEAT(w) != SEAT(me) && MAY_ASK(w) -> ask(w, REBOOTED(SEAT(me))) }
#define CLAIM(w) \
  d_step { HAS(settled & ~below_horizon & ~below_floor, me) && (w == me || SEAT(w) != SEAT(me)) && MAY_ASK(w) && \
           HAS(settled, w) -> ask(w, HORIZON(SEAT(me))) }

/* The round's proposer votes first, which is what lets the others hear of its value. */
#define ACCEPT0(i) \
  d_step { MAY_VOTE(me) && !HAS(promised1, me) && !HAS(accepted0[i], me) && (votes0[i] || me == 5 * i) -> \
           accepted0[i] = accepted0[i] | BIT(me); votes0[i] = votes0[i] | BIT(SEAT(me)); AGREED }

/* Any three promises will do, so a reported value can be missed if three others are empty. */
#define PROPOSE1(reports, value) \
  d_step { me == 4 && MAY_VOTE(me) && !value1 && reports && SIZE(empty_promises | reports) >= 3 -> value1 = value }

active [LIVES] proctype life() {
  do
  :: d_step { !voting && !HAS(started, me) -> started = started | BIT(me); ledger[me] = REBOOTED(SEAT(me)) }

  :: REGISTER(0) :: REGISTER(1) :: REGISTER(2) :: REGISTER(3) :: REGISTER(4)
  :: CLAIM(0) :: CLAIM(1) :: CLAIM(2) :: CLAIM(3) :: CLAIM(4) :: REGISTER(5) :: CLAIM(5)
#if RESTARTS == 2
  :: REGISTER(6) :: CLAIM(6)
#endif

  /* Three settled replicas have answered a start, or all four have. */
  :: d_step {
       HAS(started & ~settled, me) &&
       (SIZE(SEATS(COUNTED(me) & ~unsettled[me])) >= 3 || SIZE(SEATS(COUNTED(me))) == 4) ->
       act_on_answers();
       settled = settled | BIT(me);
#ifndef WITHOUT_HORIZON
       below_floor = below_floor | (HAS(ledger[me], SEAT(me)) << me)
#endif
     }

  /* Three disks have the horizon, and none showed a later life of this seat. */
  :: d_step {
       HAS(settled & ~below_horizon, me) && SIZE(SEATS(COUNTED(me))) >= 3 && !HAS(SUPERSEDED(me), me) ->
       act_on_answers();
       below_horizon = below_horizon | BIT(me)
     }

  :: d_step {
       me == 0 && !voting ->
       voting = true;
       for (i : 0 .. LIVES - 1) {
         ledger[i] = 0; told[i] = 0; answered[i] = 0; unsettled[i] = 0
       }
       started = 0;
       settled = 0
     }

  :: ACCEPT0(0) :: ACCEPT0(1)

  :: d_step {
       MAY_VOTE(me) && !HAS(promised1, me) && (prepared1 || me == 4) ->
       prepared1 = true;
       promised1 = promised1 | BIT(me);
       if
       :: value1 -> skip
       :: !value1 && HAS(accepted0[0], me) -> promises_with[0] = promises_with[0] | BIT(SEAT(me))
       :: !value1 && HAS(accepted0[1], me) -> promises_with[1] = promises_with[1] | BIT(SEAT(me))
       :: else -> empty_promises = empty_promises | BIT(SEAT(me))
       fi
     }

  :: PROPOSE1(empty_promises, 5) :: PROPOSE1(promises_with[0], 1) :: PROPOSE1(promises_with[1], 6)

  :: d_step {
       MAY_VOTE(me) && value1 && !HAS(votes1, SEAT(me)) ->
       promised1 = promised1 | BIT(me);
       votes1 = votes1 | BIT(SEAT(me));
       empty_promises = 0; promises_with[0] = 0; promises_with[1] = 0;
       AGREED
     }

  /* The slot leaves seat 2's window. The seats that never restart are alike enough for one to stand for all. */
  :: d_step {
       voting && me == 2 && !expired ->
       expired = true;
       promised1 = promised1 & ~BIT(me);
       accepted0[0] = accepted0[0] & ~BIT(me);
       accepted0[1] = accepted0[1] & ~BIT(me);
#ifndef WITHOUT_RISING_FLOOR
       below_floor = below_floor | BIT(me)
#endif
     }
  od
}
