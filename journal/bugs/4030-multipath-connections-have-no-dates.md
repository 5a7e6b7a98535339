# 4030: the kernel did not date writes that came to a multipath listener

Status: fixed.

**Found by** a model that read the sources of Go, Linux and OpenWrt.

**Cause.** Go listens with MPTCP where the system has it, as OpenWrt does. Older kernels do not pass `SO_TIMESTAMP` on to such connections, so writes were ordered to 20 ms, where the manual says one.

**Fix.** The HTTP ports are plain TCP.

**Test.** `TestTheHTTPPortsArePlainTCPWhereMultipathIsOn` in `daemon`. No such older kernel was run.

**Cost of the dates.** While any socket asks for them, the kernel reads its clock once for each packet that it receives, forwarded ones too. The node's UDP socket asks as well (`waited` in `daemon`), so taking them off the HTTP ports would save nothing. That cost has not been measured on a router.
