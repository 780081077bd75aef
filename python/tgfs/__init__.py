"""Client of tgfs, which treats thousands of remote processes and files as one group.

>>> with tgfs.Session() as session:
...     for stack in session.read("jobs/sim/@all/stack").classes:
...         print(stack.members, stack.text)
"""

from tgfs._files import File, Group, WriteError, WriteTimeoutError
from tgfs._results import ContentClass, Entry, Event, Listing, MemberError, Outcomes, Result, Status, TreeNode
from tgfs._session import Session
from tgfs._sets import Name, NameSet

__all__ = [
    "ContentClass",
    "Entry",
    "Event",
    "File",
    "Group",
    "Listing",
    "MemberError",
    "Name",
    "NameSet",
    "Outcomes",
    "Result",
    "Session",
    "Status",
    "TreeNode",
    "WriteError",
    "WriteTimeoutError",
]
