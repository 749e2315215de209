from django.contrib.contenttypes.fields import GenericForeignKey, GenericRelation
from django.contrib.contenttypes.models import ContentType
from django.db import models


class Account(models.Model):
    name = models.CharField(max_length=40, unique=True)
    balance = models.DecimalField(max_digits=19, decimal_places=2, db_default=0)


class Entry(models.Model):
    account = models.ForeignKey(Account, models.CASCADE, null=True)
    amount = models.DecimalField(max_digits=15, decimal_places=2, null=True)
    rate = models.DecimalField(max_digits=6, decimal_places=4, null=True)
    posted_at = models.DateTimeField(null=True)
    settled_at = models.DateTimeField(null=True)
    issued_on = models.DateField(null=True)
    due_on = models.DateField(null=True)
    opens_at = models.TimeField(null=True)
    closes_at = models.TimeField(null=True)
    term = models.DurationField(null=True)
    details = models.JSONField(null=True)
    scan = models.BinaryField(null=True)
    is_final = models.BooleanField(default=False)


class Document(models.Model):
    due_on = models.DateField(null=True)


class Invoice(Document):
    """It inherits a column, and has one of each type."""

    cents = models.BigIntegerField(null=True)
    quantity = models.IntegerField(null=True)
    amount = models.DecimalField(max_digits=15, decimal_places=2, null=True)
    rate = models.DecimalField(max_digits=6, decimal_places=4, null=True)
    weight = models.FloatField(null=True)
    term = models.DurationField(null=True)
    issued_on = models.DateField(null=True)
    paid_on = models.DateField(null=True)
    posted_at = models.DateTimeField(null=True)
    opens_at = models.TimeField(null=True)
    is_paid = models.BooleanField(null=True)
    note = models.TextField(null=True)


class Note(models.Model):
    content_type = models.ForeignKey(ContentType, models.DO_NOTHING, db_constraint=False)
    object_id = models.IntegerField()
    target = GenericForeignKey()


class Voucher(models.Model):
    notes = GenericRelation(Note)
