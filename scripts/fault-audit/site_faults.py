"""Rounds in which a whole site fails. With `--sites` the sites are also far apart."""

import time

from cluster import Node
from faults import Round, ips, kind


class SiteRound(Round):
    def at(self, site: int) -> list[Node]:
        return [it for it in self.cluster.grantors + self.peers if it.site == site]

    def minor_sites(self) -> list[int]:
        """Those without which a majority is left. The leader's comes first, if it is one."""
        sizes = [it.site for it in self.cluster.grantors]
        minor = [site for site in set(sizes) if sizes.count(site) <= self.minority]
        return sorted(minor, key=lambda site: site != self.leader.site)

    @kind
    def sites_are_cut_off_in_turn(self) -> None:
        """The readers still reach the site's peers, and ask them for all that they will give."""
        for site in self.minor_sites()[:2]:
            inside = self.at(site)
            outside = [it for it in self.cluster.grantors + self.peers if it not in inside]
            self.cluster.cut((ips(inside), [*ips(outside), self.cluster.console_ip]))
            with self.without_majority([it for it in inside if it in self.peers]):
                self.load.revoke()
                self.wait(2)
            self.cluster.heal()

    @kind
    def a_site_loses_power_while_the_links_lose_packets(self) -> None:
        if self.cluster.sites:
            self.cluster.sites.lose(2)
        for site in self.minor_sites()[:1]:
            self.stop(self.at(site), [Node.power_off])
        self.load.revoke()
        time.sleep(1)
        if self.cluster.sites:
            self.cluster.sites.lose(0)
