# Where the time goes

## The question

Where do a big salvo's milliseconds go in the merged code, and has the merge kept a124d363's take times and cores on real machines? What breaks first under more big salvos?
One machine cannot say: it has no tunnels, and no separate hosts' stalls.
