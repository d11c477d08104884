# A stranger aired under a source's name after its node had crashed

Found by a model that read the journal, and shown by one that tested NMOS.

**How it showed.** A source's device had left. An unregistered stranger on its port was kept out until the node restarted.

**Cause.** With nobody registered, the first to be heard plays. The node had its file of admitted senders, but used it only to tell devices apart.

**Fix.** The senders on file for the present device count as heard. They are also admitted whatever the verdict, or a rival's registration would mute the source at each restart.
A named source's file is cleared when it is bound afresh. Without that, its last device could have come back as a rival and been admitted.

**Tests.** `nmos_node.StrangerAfterCrash`, `RivalAfterCrash`; `SenderCheck.ANamedSourcesLastDeviceIsAStrangerOnceItIsBoundAfresh`.
