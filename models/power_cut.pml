/* While disks stall, a horizon counts once three replicas have it in memory and two of those on disk: see
 * src/live/agreement/fence.hpp. The claim: whoever then restarts, and whatever the clocks say, a new life of
 * that replica finds the horizon. agreement.pml shows that this is all that agreement needs.
 *
 *   spin -search -E -DSAFETY power_cut.pml
 *
 * Seat 0 claims the horizon. Any sync may stall for ever. Any replica may crash at any time, and any number of
 * times, and then has only its disk. An answer from a witness that has restarted since is taken to count, which
 * is worse than the truth, and claimants that run on beside their successors are left to agreement.pml.
 *
 * With -DDISKS=1 or -DREAD=3 Spin finds a start that misses the horizon. The second is `meridian resume`, which
 * therefore rests on the clock if both disks were those of the dead.
 */

#ifndef DISKS
#define DISKS 2
#endif
#ifndef READ
#define READ 4 /* By a start of most replicas, its own disk included. */
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))
#define me _pid

/* Sets of seats. */
byte in_memory, on_disk;
byte noted, synced; /* The answers to the claim. */
byte asked;         /* By seat 0's new life. */
bool has_voted, has_restarted;

active [5] proctype replica() {
  do
  :: d_step { !has_restarted -> in_memory = in_memory | BIT(me); noted = noted | BIT(me) }
  :: d_step { HAS(in_memory, me) -> on_disk = on_disk | BIT(me) }
  :: d_step { !has_restarted && HAS(on_disk, me) -> synced = synced | BIT(me) }
  :: d_step { me == 0 && !has_restarted && SIZE(noted) >= 3 && SIZE(synced) >= DISKS -> has_voted = true }

  :: d_step {
       in_memory = (in_memory & ~BIT(me)) | (on_disk & BIT(me));
       if
       :: me == 0 -> has_restarted = true; asked = BIT(0); noted = 0; synced = 0
       :: else
       fi
     }

  /* A start reads its own disk and three others at least, whether those are settled or not. */
  :: d_step { has_restarted && me != 0 -> asked = asked | BIT(me); in_memory = in_memory | HAS(in_memory, me) }
  :: d_step { me == 0 && SIZE(asked) >= READ -> assert(!has_voted || HAS(in_memory, 0)) }
  od
}
