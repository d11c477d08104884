// What the operator has set up, sent and been told. It names things and does not number them, so it outlasts a
// change to the plant.
import { Notices } from "./notices";
import { Preset } from "./preset";
import { Records } from "./records";
import type { Replicas } from "./replicas";
import { Shelf } from "./shelf";
import { Withdrawals } from "./withdrawals";

export class Desk {
  readonly preset = new Preset();
  readonly shelf = new Shelf();
  readonly notices = new Notices();
  readonly records: Records;
  readonly withdrawals: Withdrawals;

  constructor(readonly replicas: Replicas) {
    this.records = new Records(replicas);
    this.withdrawals = new Withdrawals(replicas, this.records, this.notices);
  }
}
