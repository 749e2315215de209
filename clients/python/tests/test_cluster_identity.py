"""Which replies a client takes for its cluster's when that cluster starts to name itself, at the end of an upgrade."""

from unittest.mock import Mock

import pytest

from quirelog.cluster_identity import HEADER, ClusterIdentity
from quirelog.endpoint import Endpoint
from quirelog.router import Router


@pytest.mark.parametrize("has_replied", [False, True])
def test_identity_is_adopted_from_an_advertised_url_only_if_that_was_in_use(has_replied: bool) -> None:
    cluster = ClusterIdentity()
    router = Router(Mock(), cluster, ["http://given"], has_token=False, uses_only_given_urls=False)
    member = Endpoint("http://member", "named", cluster)
    if has_replied:
        member.record_reply()
    assert router.verify_response(member, Mock(headers={HEADER: "1-1"})) == has_replied
    assert not router.verify_response(member, Mock(headers={HEADER: "2-2"}))
